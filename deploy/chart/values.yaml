# docs/guides/kubernetes.md explains these values.

image:
  repository: ""  # required: where you pushed the image of deploy/Dockerfile
  tag: ""  # by default the chart's appVersion
  pullPolicy: IfNotPresent
  pullSecrets: []  # names

job: ""  # required: the job file's text, as in --set-file job=job.toml
backup: ""  # required: s3://BUCKET/PREFIX, or a path under extraVolumeMounts
output: ""  # required: the bundle, likewise

# Names of existing Secrets.
secrets:
  credentials: ""  # required: the files of `exactring credentials`
  signingKey: ""  # key.pem, and `passphrase` if it is encrypted. Empty: the bundle is not signed
  environment: ""  # variables for the coordinator and the workers, such as AWS_*

# Values of the nodes' topology.kubernetes.io/zone. The workers are divided evenly among them.
zones: []

coordinator:
  minWorkers: 0  # by default more than half of all workers
  retireAfterSeconds: 120
  validate: []  # inputs of --validate
  extraArgs: []
  backoffLimit: 20  # failed or deleted pods, not counting evictions
  terminationGracePeriodSeconds: 120  # the last save and backup
  storage: {size: 10Gi, className: null, accessMode: ReadWriteOncePod}
  resources:
    requests: {cpu: 1, memory: 4Gi}
  nodeSelector: {}
  tolerations: []

workers:
  threads: 8
  extraArgs: []
  # A handover ends after 25 s, or four failure timeouts, without progress. The rest is for copying.
  terminationGracePeriodSeconds: 300
  # Each pod counts as a machine, so two on one node could hold both copies of a chunk.
  onePodPerNode: true
  resources:
    requests: {cpu: 7, memory: 12Gi}  # a node of 8 cores has fewer than 8 to allocate
  stable:
    count: 5
    storage: {size: 50Gi, className: null, accessMode: ReadWriteOnce}
    nodeSelector: {}
    tolerations: []
  preemptible:
    count: 0
    nodeSelector: {}
    tolerations: []

# For the coordinator and the workers.
serviceAccountName: ""  # an existing one, such as one with a role for the object store
podAnnotations: {}
extraEnv: []
extraVolumes: []
extraVolumeMounts: []

podSecurityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
