# The image that you have built from deploy/Dockerfile, with its tag. Required.
image: ""
imagePullSecrets: []
# The Secret that has the files of secrets/node, from "stemma credentials init". Required.
credentialsSecret: ""

# Three or five values of zoneLabel. Each zone gets one control process and node.perZone nodes. Required.
zones: []
zoneLabel: topology.kubernetes.io/zone
clusterDomain: cluster.local
# ClientIP keeps each agent on one node, which then knows its series. Use None if all clients come from a few addresses.
sessionAffinity: ClientIP

node:
  perZone: 1
  storage: 100Gi
  storageClass: null
  # A node takes its memory budget from the limit.
  resources:
    requests: {cpu: 2, memory: 8Gi}
    limits: {memory: 8Gi}
  # More flags of "stemma node", such as --alertmanager-url=http://alertmanager:9093.
  args: []
  # More variables, such as the keys for S3.
  env: []
  tolerations: []

# With perZone above 0, these nodes keep the past days, and those above only take writes and recent days. See docs/disks.md.
keeper:
  perZone: 0
  storage: 1Ti
  storageClass: null
  resources:
    requests: {cpu: 1, memory: 4Gi}
    limits: {memory: 4Gi}
  # More flags of "stemma node", such as --bucket=s3://metrics/stemma. These and env are not taken from node's.
  args: []
  env: []
  tolerations: []

# Set this if several nodes run on one Kubernetes machine, on its own disks. They are then known to fail together.
# Leave it off with network volumes, since rows would be moved whenever pods changed machines.
sharedMachines: false

control:
  storage: 4Gi
  storageClass: null
  resources:
    requests: {cpu: 500m, memory: 1Gi}
    limits: {memory: 1Gi}
  # More flags of "stemma control", such as --retention=30d.
  args: []
  env: []
  tolerations: []

# The nodes' limits file. They follow a change without a restart.
limits:
  default: {}
