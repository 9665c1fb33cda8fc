# shellcheck shell=bash disable=SC2154
# The roles and processes of one host, for run-step. It sets run_directory, host, state_directory and results.

read_setting() {
  jq -r "$1" "$run_directory/run.json"
}

# Prints the positions of this host in the list $1, from 0.
list_indexes() {
  jq --arg host "$host" ".$1 | indices(\$host)[]" "$run_directory/run.json"
}

is_coordinator() {
  [[ $(read_setting .coordinator) == "$host" ]]
}

# Takes a name for the log and the process ID, JVM options, and a command.
start_process() {
  NOMADTREE_JAVA_OPTS="-Djava.io.tmpdir=$TMPDIR $2" nohup "${@:3}" >>"$results/$1.log" 2>&1 </dev/null &
  echo $! >"$state_directory/pids/$1"
}

# A process ID can have been reused, so the command line must name this run.
is_running() {
  [[ -f $state_directory/pids/$1 ]] && grep -qsF "$state_directory" "/proc/$(<"$state_directory/pids/$1")/cmdline"
}

# Stops the processes whose names begin with $1.
stop_processes() {
  local file
  for file in "$state_directory/pids/$1"*; do
    ! is_running "${file##*/}" || kill "$(<"$file")"
  done
  for file in "$state_directory/pids/$1"*; do
    while is_running "${file##*/}"; do sleep 0.2; done
  done
}

# Repeats a command until it succeeds, for up to 10 minutes.
retry_command() {
  local deadline=$((SECONDS + 600))
  until "$@" >"$TMPDIR/attempt.log" 2>&1; do
    ((SECONDS < deadline)) || { cat "$TMPDIR/attempt.log" >&2 && return 1; }
    sleep 1
  done
}
