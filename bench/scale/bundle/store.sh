# shellcheck shell=bash disable=SC2154
# The S3 store of a run: SeaweedFS, whose program weed is on the PATH. The first store host has the metadata, and the
# others the objects. Each server and the coordinator has a gateway on loopback, so no one machine relays all bytes.

# Takes the distance below the coordinator's port.
get_store_port() {
  echo $(($(read_setting .port) - $1))
}

# Takes a name, the distance of its first port, and the arguments of weed.
start_weed() {
  start_process "store-$1" "" weed -logdir="$state_directory/store" "${@:3}" \
    -port="$(get_store_port "$2")" -port.grpc="$(get_store_port $(($2 - 1)))"
}

run_store() {
  local first_host master filer directory=$state_directory/store
  first_host=$(read_setting '.stores[0]')
  master=$first_host:$(get_store_port 2).$(get_store_port 1) filer=$first_host:$(get_store_port 4).$(get_store_port 3)
  mkdir -p "$directory"/{master,filer,volumes}
  if [[ $host == "$first_host" ]]; then
    start_weed master 2 master -ip="$host" -mdir="$directory/master" -peers=none -telemetry=false -volumeSizeLimitMB=2048
    start_weed filer 4 filer -ip="$host" -master="$master" -defaultStoreDir="$directory/filer" -localSocket="$directory/filer.sock"
  fi
  if list_indexes stores | grep -qvx 0; then
    start_weed volume 6 volume -ip="$host" -master="$master" -dir="$directory/volumes" -max=40 -minFreeSpace=0
  fi
  if is_coordinator || [[ -n $(list_indexes servers) ]]; then
    jq '{identities: [{name: "run", actions: ["Admin", "Read", "Write", "List"],
      credentials: [{accessKey: .accessKeyId, secretKey: .secretAccessKey}]}]}' "$run_directory/s3.json" >"$directory/identities.json"
    start_weed gateway 8 s3 -ip.bind=127.0.0.1 -filer="$filer" -config="$directory/identities.json" \
      -localSocket="$directory/s3.sock" -port.iceberg=0
  fi
  ! is_coordinator || create_bucket "http://$first_host:$(get_store_port 2)"
}

# Takes the master's URL. By itself, SeaweedFS would write to only seven volumes at a time.
create_bucket() {
  local volume_host_count
  volume_host_count=$(read_setting '.stores | length - 1')
  retry_command has_volume_hosts "$1" "$volume_host_count"
  retry_command curl -sSf "$1/vol/grow?collection=archive&count=$((20 * volume_host_count))"
  retry_command curl -sSf -X POST "http://$(read_setting '.stores[0]'):$(get_store_port 4)/buckets/archive/"
}

has_volume_hosts() {
  curl -sSf "$1/dir/status" | jq -e "[.Topology.DataCenters[].Racks[].DataNodes[]] | length == $2"
}
