# The image that you have built from deploy/Dockerfile, with its tag. Required.
image: ""
imagePullSecrets: []
# The Secret that has the files of secrets/node, from "stemma credentials init". Required.
credentialsSecret: ""

# Three or five values of zoneLabel. Each zone gets one control process and node.perZone nodes. Required.
zones: []
zoneLabel: topology.kubernetes.io/zone
clusterDomain: cluster.local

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
