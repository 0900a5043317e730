# Three replicas on one host, for a trial: they share that host's failures.
# Only other containers can reach them. In this directory:
#   docker compose run --build --rm operator init /data --policy /policy.toml \
#       --replica east=east --replica west=west --replica north=north
#   docker compose up --detach --wait
#   docker compose run --rm operator status /data/operator
name: fedspectra

x-common: &common
  image: fedspectra
  build:
    context: ..
    dockerfile: deploy/Dockerfile
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

x-replica: &replica
  <<: *common
  command: [coordinator, /kit, --data-directory, /data, --log-format, json]
  restart: unless-stopped
  read_only: true
  tmpfs: [/tmp]
  ulimits:
    nofile: 65536
  healthcheck:
    test:
      - CMD-SHELL
      - >-
        curl -fsS --cacert /kit/authority.pem --cert /kit/certificate.pem --key /kit/private.key
        https://$$(hostname):8443/readyz
    interval: 10s

services:
  east:
    <<: *replica
    hostname: east
    volumes:
      - {type: volume, source: kits, target: /kit, volume: {subpath: replicas/east}}
      - east:/data
  west:
    <<: *replica
    hostname: west
    volumes:
      - {type: volume, source: kits, target: /kit, volume: {subpath: replicas/west}}
      - west:/data
  north:
    <<: *replica
    hostname: north
    volumes:
      - {type: volume, source: kits, target: /kit, volume: {subpath: replicas/north}}
      - north:/data
  operator:
    <<: *common
    profiles: [operator]
    volumes:
      - kits:/data
      - ./policy.toml:/policy.toml:ro

volumes:
  kits:
  east:
  west:
  north:
