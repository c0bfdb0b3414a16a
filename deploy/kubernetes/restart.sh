#!/bin/sh
# Recreates the pods in NAMESPACE one at a time, each only while all of them are ready.
set -eu
namespace=${1:?usage: restart.sh NAMESPACE}
replica_count=$(kubectl -n "$namespace" get statefulset quorate -o 'jsonpath={.spec.replicas}')
pods=$(seq -f 'pod/quorate-%g' 0 $((replica_count - 1)))
wait_until_all_ready() { echo "$pods" | xargs kubectl -n "$namespace" wait --for=condition=Ready --timeout=30m; }

wait_until_all_ready
for pod in $pods; do
  kubectl -n "$namespace" delete "$pod"
  kubectl -n "$namespace" wait --for=create --timeout=5m "$pod"
  wait_until_all_ready
done
