# A whole cluster on one machine, for development. docs/deployment.md says how to start it.
name: tallow

x-tallow: &tallow
  build: ..
  restart: unless-stopped

x-cluster: &cluster
  TALLOW_CONTROLLERS: c1:7000,c2:7000,c3:7000
  TALLOW_CLUSTER_SECRET: ${TALLOW_CLUSTER_SECRET:?choose one, such as the output of openssl rand -hex 32}

x-password: &password
  TALLOW_PASSWORD: ${TALLOW_PASSWORD:?choose the password for clients}

x-controller: &controller
  <<: *tallow
  environment:
    <<: *cluster
    TALLOW_LISTEN: 0.0.0.0:7000
    TALLOW_MARKS_ON_DISK: /var/cache/tallow

x-node: &node
  <<: *tallow
  environment:
    <<: [*cluster, *password]
    TALLOW_LISTEN: 0.0.0.0:6400
    TALLOW_READ_PORT: "6500"
    TALLOW_PEER_LISTEN: 0.0.0.0:7400
    TALLOW_HTTP_LISTEN: 0.0.0.0:9400
    TALLOW_MARKS_ON_DISK: /var/cache/tallow
    TALLOW_MEMORY: ${TALLOW_MEMORY:-1GiB}
  healthcheck:
    test: [CMD, wget, -q, -O, "-", "http://127.0.0.1:9400/healthz"]
    interval: 5s
    start_period: 1m

services:
  c1:
    <<: *controller
    command: controller --advertise c1 --dir /data/c1
    volumes: ["c1:/data", "marks:/var/cache/tallow"]
  c2:
    <<: *controller
    command: controller --advertise c2 --dir /data/c2
    volumes: ["c2:/data", "marks:/var/cache/tallow"]
  c3:
    <<: *controller
    command: controller --advertise c3 --dir /data/c3
    volumes: ["c3:/data", "marks:/var/cache/tallow"]

  # As in tallow dev, each node passes for a machine.
  n1:
    <<: *node
    command: node --name n1 --machine n1 --advertise n1 --dir /data/n1
    volumes: ["n1:/data", "marks:/var/cache/tallow"]
  n2:
    <<: *node
    command: node --name n2 --machine n2 --advertise n2 --dir /data/n2
    volumes: ["n2:/data", "marks:/var/cache/tallow"]
  n3:
    <<: *node
    command: node --name n3 --machine n3 --advertise n3 --dir /data/n3
    volumes: ["n3:/data", "marks:/var/cache/tallow"]

  init:
    <<: *tallow
    command: init --nodes 3
    environment: *cluster
    restart: on-failure
    depends_on: [c1, c2, c3, n1, n2, n3]

  gateway:
    <<: *tallow
    command: gateway --listen 0.0.0.0:6379 --seeds n1:6400,n2:6400,n3:6400
    environment: *password
    ports: ["127.0.0.1:6379:6379"]
    stop_grace_period: 7m # it first finishes its clients' writes
    depends_on:
      init: {condition: service_completed_successfully}

volumes: {c1: {}, c2: {}, c3: {}, n1: {}, n2: {}, n3: {}, marks: {}}
