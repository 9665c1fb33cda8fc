# shellcheck shell=bash
# Functions that the benchmark scripts share.

root_directory=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
java_home=$("$root_directory/nomadtree" --print-java-home)

fail() {
  echo "$(basename "$0"): $1" >&2
  exit 1
}

# Sets work_directory to a new temporary directory, which is deleted when the script exits.
create_work_directory() {
  work_directory=$(mktemp -d)
  # PostgreSQL's server user must be able to enter it.
  chmod 755 "$work_directory"
  trap 'rm -rf "$work_directory"' EXIT
  trap 'exit 130' INT TERM
}

# Unless BENCH_CLASS_PATH is set, builds this checkout and exports its class path under that name.
# The jars are copied to the directory $1, so that a later build does not disturb the run.
build_tools() {
  [[ -z ${BENCH_CLASS_PATH:-} ]] || return 0
  local stamp_file=$root_directory/bench/target/build.stamp
  if [[ ! -f $stamp_file ]] ||
    [[ -n $(cd "$root_directory" && find pom.xml ./*/pom.xml ./*/src/main -newer "$stamp_file") ]]; then
    echo "building" >&2
    touch "$1/build.stamp"
    JAVA_HOME=$java_home mvn -B -q -f "$root_directory/pom.xml" -pl bench -am -Dquick \
      -Dmaven.test.skip package >"$1/build.log" 2>&1 || fail "the build failed: $(<"$1/build.log")"
    cp -p "$1/build.stamp" "$stamp_file"
  fi
  mkdir "$1/jars"
  cp "$root_directory"/{protocol,core,client,server,admin,mirror,simulator,bench}/target/nomadtree-*[0-9].jar "$1/jars"
  BENCH_CLASS_PATH=$(printf '%s:' "$1"/jars/*.jar)$(<"$root_directory/bench/target/dependencies.classpath")
  export BENCH_CLASS_PATH
}

# Unless POSTGRES_BIN is set, installs PostgreSQL in the directory $1 and exports POSTGRES_BIN.
install_postgres() {
  [[ -z ${POSTGRES_BIN:-} ]] || return 0
  command -v micromamba >/dev/null ||
    fail "micromamba was not found; install it, or set POSTGRES_BIN to the programs of PostgreSQL 18"
  micromamba create -q -y -p "$1/postgres" -c conda-forge postgresql=18.6 >&2
  export POSTGRES_BIN=$1/postgres/bin
}

# Starts an empty PostgreSQL server in work_directory on POSTGRES_PORT, until the script exits, and
# sets database_url. The arguments are options of the server.
start_postgres() {
  local port=${POSTGRES_PORT:-5439}
  install_postgres "$work_directory"
  install -d -m 777 "$work_directory/database"
  run_postgres_command initdb -U mirror -A trust -E UTF8 --locale=C
  trap 'run_postgres_command pg_ctl stop -m immediate; rm -rf "$work_directory"' EXIT
  run_postgres_command pg_ctl start -w -l log -o "-h 127.0.0.1 -p $port -k '' $*"
  # shellcheck disable=SC2034 # The calling script reads it.
  database_url=postgresql://mirror@127.0.0.1:$port/postgres
}

run_postgres_command() {
  local prefix=()
  # PostgreSQL does not run as root.
  [[ $(id -u) != 0 ]] || prefix=(runuser -u "${SERVER_USER:-nobody}" --)
  (cd "$work_directory/database" && "${prefix[@]}" "$POSTGRES_BIN/$1" -D data "${@:2}" >/dev/null)
}

# Prints the cores that this process may use, one a line.
list_cores() {
  local range
  for range in $(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , ' '); do
    seq "${range%-*}" "${range#*-}"
  done
}

# Prints the value of the figure $1 in the result line $2.
get_figure() {
  [[ $2 =~ .*\ $1=([0-9.]+) ]] || fail "the result line '$2' has no figure $1"
  echo "${BASH_REMATCH[1]}"
}

# Prints the scenario $1, with connections=previous replaced by the count in the result line $2.
resolve_connections() {
  local count=previous
  [[ $1 != *connections=previous* ]] || count=$(get_figure connections "$2") || return
  echo "${1//connections=previous/connections=$count}"
}

# Runs a load generator on the cores $1. The other arguments go to the JVM. With a smaller old
# generation, a full collection would count as the servers' latency.
run_java() {
  taskset -c "$1" "$java_home/bin/java" -XX:+UseParallelGC -Xmn1g -XX:InitialRAMPercentage=25 -XX:MaxRAMPercentage=60 \
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -cp "$BENCH_CLASS_PATH" "${@:2}"
}

# Runs a main class that coordinates the fleet simulator. NOMADTREE_JAVA_OPTS holds extra JVM options.
run_simulator() {
  # shellcheck disable=SC2086 # NOMADTREE_JAVA_OPTS is a list.
  "$java_home/bin/java" -XX:+UseParallelGC -XX:+UseCompactObjectHeaders -XX:MaxRAMPercentage=50 \
    -XX:FreqInlineSize=120 -XX:InlineSmallCode=1000 --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow ${NOMADTREE_JAVA_OPTS:-} -cp "$BENCH_CLASS_PATH" "$@"
}
