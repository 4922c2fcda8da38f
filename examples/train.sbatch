#!/usr/bin/env bash
#SBATCH --nodes=16 --ntasks-per-node=1 --cpus-per-task=16
#SBATCH --signal=B:TERM@180
#SBATCH --no-kill
# Usage: sbatch train.sbatch JOB DIRECTORY
# DIRECTORY is on a shared file system that supports flock. Machines are numbered by task, so that
# another allocation finds the same data directories; they all depend on that one file system.
# With --no-kill and MIN_WORKERS below the task count, training outlasts the loss of a node.
set -euo pipefail
job=$1 directory=$2 port=${PORT:-7400} listen_host=${LISTEN_HOST:-*}
min_workers=${MIN_WORKERS:-$((SLURM_NTASKS / 2 + 1))}
idle_timeout_s=${IDLE_TIMEOUT_S:-900} poll_interval_s=${POLL_INTERVAL_S:-5}
credentials=$directory/credentials bundle=$directory/bundle
url=https://$SLURMD_NODENAME:$port
# The marker is that of an interrupted `credentials`, whose repetition repairs the files.
if [ ! -e "$credentials/ca.pem" ] || compgen -G "$credentials/.*.partial" > /dev/null; then
  exactring credentials --output "$credentials"
fi

exit_with_error() {
  echo "error: $1" >&2
  exit "${2:-1}"
}

# Prints the value of the field $1 of $status, which must be a number or a word.
get_status_field() {
  sed --quiet --regexp-extended "s/.*\"$1\":\"?([[:alnum:]]+).*/\1/p" <<< "$status"
}

stop_processes() {
  # The coordinator goes first: on SIGTERM it saves, which needs the workers. srun answers
  # SIGTERM by killing them, so they hand nothing over, and their directories are still needed.
  for pid in "$coordinator_pid" "$workers_pid"; do
    kill "$pid" 2> /dev/null || continue
    wait "$pid" || true
  done
}

# Prints the checksums of the bundle $1, without the files that differ between two exports.
list_stable_checksums() {
  grep --invert-match --extended-regexp '  (bundle\.json|events\.jsonl|signer\.pem)$' "$1/SHA256SUMS"
}

# The chain hash covers neither the excluded values nor the archives, so the files are compared.
export_finished_run() {
  local new_bundle=$bundle.new-$SLURM_JOB_ID-$$ exit_code=0
  trap : TERM  # the script ends after the export anyway, and must give the bundle its name
  exactring export "$url" --credentials "$credentials" --output "$new_bundle" > /dev/null ||
    exit_code=$?
  [ -e "$new_bundle" ] || return "$exit_code"
  if [ -e "$bundle" ]; then
    if cmp --quiet <(list_stable_checksums "$bundle") <(list_stable_checksums "$new_bundle") &&
      exactring verify "$bundle"; then
      rm --recursive "$new_bundle"
      return "$exit_code"
    fi
    mv --no-target-directory "$bundle" "$bundle.before-$SLURM_JOB_ID"
  fi
  mv --no-target-directory "$new_bundle" "$bundle"
  exactring verify "$bundle"
  return "$exit_code"
}

exactring coordinator "$job" --run-dir "$directory/coordinator" --credentials "$credentials" \
  --listen "$listen_host:$port" --min-workers "$min_workers" &
coordinator_pid=$!
# The variables in single quotes are expanded by each task.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpus-per-task="$SLURM_CPUS_PER_TASK" \
  bash -c 'exec exactring worker "${@:2}" --threads "$SLURM_CPUS_PER_TASK" \
    --machine "machine-$SLURM_PROCID" --data-dir "$1/machine-$SLURM_PROCID"' \
  worker "$directory" --coordinator "$url" --credentials "$credentials" \
  --listen "$listen_host:0" &
workers_pid=$!
trap stop_processes EXIT
trap 'exit 0' TERM

highest_step=-1 deadline_s=$((SECONDS + idle_timeout_s))
while true; do
  status=$(exactring status "$url" --credentials "$credentials" --json 2> /dev/null) || true
  case $(get_status_field state) in
    finished) export_finished_run; exit ;;
    stopped) echo "Stopped without a bundle. Submit the job again to resume."; exit ;;
    failed) exit_with_error "the job failed: $status" "$(get_status_field exit_code)" ;;
  esac
  if ! kill -0 "$coordinator_pid" 2> /dev/null; then
    wait "$coordinator_pid" && exit_code=0 || exit_code=$?
    exit_with_error "the coordinator has exited" $((exit_code >= 2 && exit_code <= 5 ? exit_code : 1))
  fi
  kill -0 "$workers_pid" 2> /dev/null || exit_with_error "all workers have exited"
  step=$(get_status_field saved_step)
  if [[ $step =~ ^[0-9]+$ ]] && ((step > highest_step)); then
    highest_step=$step deadline_s=$((SECONDS + idle_timeout_s))
  elif ((SECONDS > deadline_s)); then
    exit_with_error "no step was saved for IDLE_TIMEOUT_S = $idle_timeout_s s: $status"
  fi
  sleep "$poll_interval_s"
done
