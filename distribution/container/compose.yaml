name: gareplay

x-server: &server
  image: localhost/gareplay
  pull_policy: never
  network_mode: host
  init: true
  restart: unless-stopped
  # A publisher sends its spool, and an origin seals its log, before it exits.
  stop_grace_period: 60s

services:
  keygen:
    <<: *server
    build: {context: .., dockerfile: container/Containerfile}
    profiles: [setup]
    restart: "no"
    command: keygen
    volumes: [config:/config, output:/data]
  origin-0:
    <<: *server
    command: origin --id 0 --data /data
    volumes: [config:/config, origin-0:/data, output:/output]
  origin-1:
    <<: *server
    command: origin --id 1 --data /data
    volumes: [config:/config, origin-1:/data, output:/output]
  origin-2:
    <<: *server
    command: origin --id 2 --data /data
    volumes: [config:/config, origin-2:/data, output:/output]
  edge-0:
    <<: *server
    command: edge --id 0 --data /data
    volumes: [config:/config, edge-0:/data]
  edge-1:
    <<: *server
    command: edge --id 1 --data /data
    volumes: [config:/config, edge-1:/data]
  camera:
    <<: *server
    command: publish --built-in --spool /data
    volumes: [config:/config, camera:/data]
  dashboard:
    <<: *server
    command: dashboard
    volumes: [config:/config]
  prometheus:
    image: docker.io/prom/prometheus:v2.53.0
    network_mode: host
    restart: unless-stopped
    command: --config.file=/monitoring/prometheus.yml --web.listen-address=127.0.0.1:9090
    volumes: [../monitoring:/monitoring:ro]

volumes:
  config:
  output:
  origin-0:
  origin-1:
  origin-2:
  edge-0:
  edge-1:
  camera:
