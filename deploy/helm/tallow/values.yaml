# The image that you built from the Dockerfile, with its tag. Required.
image: ""
imagePullSecrets: []

# A Secret with the keys "password" and "cluster-secret".
secret: tallow

# Secrets with tls.crt, tls.key and ca.crt, as cert-manager writes them. Without one, those ports use no TLS.
# The clients' must cover the gateway's name and *.tallow-node.NAMESPACE.svc.cluster.local.
# The cluster's must cover the nodes, and *.tallow-controller likewise.
tls:
  clients: ""
  cluster: ""

# Both are read only when the cluster is created.
partitions: 4096
copies: 3

clusterDomain: cluster.local
# How long the cluster's DNS may give a pod's old address. An update waits 10 s more after each controller, and under TLS after each node.
# Those go by name. Without TLS, nodes advertise their pods' IPs.
dnsCacheSeconds: 30

# Lets a pod tell its disk from an old copy, by marks on its machine and the machine's hardware ID.
# That takes two hostPath volumes, and a set-up container that runs as root.
# Without it pods meet the "restricted" profile, but may fail to notice an old disk.
hostAccess: true

controller:
  # 3, or 5 to bear the loss of two machines. It can't be changed later.
  replicas: 3
  storage: 2Gi
  storageClass: ""
  resources:
    requests: {cpu: 500m, memory: 512Mi}
  nodeSelector: {}
  tolerations: []
  # More settings, such as TALLOW_REPAIR_AFTER: 5m.
  env: {}

node:
  # Drain the last nodes before you lower this.
  replicas: 3
  storage: 50Gi
  # Choose local disks. A network disk that moves to another host after a crash counts as an old one.
  storageClass: ""
  # Keep the limit a quarter above TALLOW_MEMORY. A CPU limit would pause the node for long enough to cause failovers.
  resources:
    requests: {cpu: "2", memory: 5Gi}
    limits: {memory: 5Gi}
  nodeSelector: {}
  tolerations: []
  env:
    TALLOW_MEMORY: 4GiB

gateway:
  replicas: 2
  serviceType: ClusterIP
  # The user as whom gateways log in at the nodes, if not the default one. Make it first, and give the Secret its password as "gateway-password".
  # Before that, give the user "default" a password of its own, or it would have this one at the gateways.
  user: ""
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}
  nodeSelector: {}
  tolerations: []
  env: {}
