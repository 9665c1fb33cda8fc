# shellcheck shell=bash
# Functions that the scripts of a bundle share.

bin_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
java_command=(
  "${JAVA_HOME:?must name JDK 25 or later}/bin/java"
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
  -cp "$bin_directory/../jars/*:$bin_directory/../lib/*"
)

# Prints the comment at the top of the script, and exits.
fail_with_usage() {
  sed -n '2,/^[^#]/s/^# \?//p' "$0" >&2
  exit 2
}

# Takes the week, the workload, the bytes of an account, the output directory, and part indexes.
generate_parts() {
  jq ".seed += $1" "$2" >"$4/week.json"
  "${java_command[@]}" -XX:+UseParallelGC io.nomadtree.bench.scale.ArchiveGenerator "$4/week.json" "${@:3}"
}

# Takes a workload and the index of a territory, and prints its path.
get_territory_path() {
  jq -r --argjson index "$2" '.tree | (.root | rtrimstr("/"))
    + (if .hasRegions then "/regions/region-\($index * .warehouseCount / .territoryCount | floor)" else "" end)
    + "/territories/territory-\($index)"' "$1"
}
