# Runs commands concurrently, and prints the output of each in one piece. `scripts/test` and `.ci/run` source this file.

log_directory=$PWD/target/logs
mkdir -p "$log_directory"
declare -A stage_process_ids=()

stop_stages() {
  local process_id
  for process_id in "${stage_process_ids[@]}"; do
    kill -- "-$process_id" 2>/dev/null || true
  done
}
trap stop_stages EXIT

# Usage: start_stage NAME COMMAND...
start_stage() {
  # Job control gives the stage a process group, so that `stop_stages` reaches its children.
  set -m
  (
    set +m
    TIMEFORMAT="$1 took %0R s, with %0U s of user and %0S s of system CPU time"
    time "${@:2}"
  ) </dev/null >"$log_directory/$1.log" 2>&1 &
  stage_process_ids[$1]=$!
  set +m
  echo "=== $1 started, with its output in target/logs/$1.log"
}

# Usage: wait_for_stages NAME...
# Waits for all of the stages, and fails if one of them failed.
wait_for_stages() {
  local name failed_names=()
  for name in "$@"; do
    if wait "${stage_process_ids[$name]}"; then
      echo "=== $name passed"
    else
      echo "=== $name FAILED"
      failed_names+=("$name")
    fi
    unset "stage_process_ids[$name]"
    cat "$log_directory/$name.log"
  done
  if ((${#failed_names[@]})); then
    echo "error: failed stages: ${failed_names[*]}" >&2
    return 1
  fi
}
