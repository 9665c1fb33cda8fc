# shellcheck shell=bash disable=SC2154
# Records one phase of a run in results/PHASE: this host's counters, and each node's stages and CPU profile.

stage_settings=(settings=none '+nomadtree.Stage#enabled=true' '+jdk.GCPhasePause#enabled=true')
profiler_library=$bin_directory/../lib/linux-$(uname -m | sed 's/x86_64/x64/; s/aarch64/arm64/')/libasyncProfiler.so
# A node records from its start, because enabling the event later would deoptimize the code around each stage.
# shellcheck disable=SC2034
recording_java_options="-XX:StartFlightRecording:maxsize=1m,$(IFS=, && echo "${stage_settings[*]}") -agentpath:$profiler_library"

# Takes a function, and calls it with the name of each running node.
visit_nodes() {
  local file
  for file in "$state_directory"/pids/node-*; do
    ! is_running "${file##*/}" || "$1" "${file##*/}"
  done
}

# Takes the name of a node, and a diagnostic command.
call_node() {
  "$JAVA_HOME/bin/jcmd" "$(<"$state_directory/pids/$1")" "${@:2}" >>"$results/recording.log"
}

start_node_recording() {
  call_node "$1" JFR.start name=phase "${stage_settings[@]}"
  call_node "$1" JVMTI.agent_load "$profiler_library" '"start,threads,event=cpu,interval=10ms"'
  touch "$state_directory/marks/$1-recorded"
}

stop_node_recording() {
  local prefix
  prefix=$(readlink -f "$results/current")/$1
  rm "$state_directory/marks/$1-recorded" 2>/dev/null || return 0
  call_node "$1" JVMTI.agent_load "$profiler_library" "\"stop,threads,collapsed,file=$prefix.collapsed\""
  call_node "$1" JFR.stop name=phase "filename=$prefix.jfr"
  gzip -f "$prefix".{collapsed,jfr}
}

start_recording() {
  stop_recording
  mkdir "$results/$1"
  ln -s "$1" "$results/current"
  cp "$run_directory/run.json" "$results/$1"
  start_process counters "" "$bin_directory/record-counters" "$state_directory" "${NETWORK_INTERFACE:-lo}"
  visit_nodes start_node_recording
}

stop_recording() {
  [[ -e $results/current ]] || return 0
  stop_processes counters
  mv "$results/counters.log" "$results/current/counters.csv"
  du -sb "$state_directory" 2>/dev/null | cut -f1 >"$results/current/disk-bytes" || true
  visit_nodes stop_node_recording
  rm "$results/current"
}

# Prints the directory for the figures of the phase that is being recorded, if there is one.
get_phase_directory() {
  if [[ -e $results/current ]]; then echo "$results/current"; else echo "$results"; fi
}
