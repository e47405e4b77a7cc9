#!/usr/bin/env bash
# Functions for tests on a private LAN. They need unshare, iproute2 and user namespaces.

# Runs the calling script again in new namespaces. Its processes and links vanish when it exits.
enter_namespaces() {
  GAREPLAY_IN_NAMESPACES=1 exec unshare --user --map-root-user --net --mount --pid --fork --kill-child --mount-proc "$@"
}

create_lan() {
  mount -t tmpfs none /run
  ip link add lan type bridge mcast_snooping 0
  ip link set lan up
  ip link set lo up
}

# Adds the namespace hostN with the address 192.0.2.N and an MTU of 1500.
add_host() {
  ip netns add "host$1"
  ip link add "port$1" type veth peer name eth0 netns "host$1"
  ip link set "port$1" master lan up
  ip -n "host$1" address add "192.0.2.$1/24" dev eth0
  ip -n "host$1" link set eth0 up mtu 1500
  ip -n "host$1" link set lo up
}

run_on_host() {
  ip netns exec "host$1" "${@:2}"
}

fail_test() {
  echo "FAILED: $1" >&2
  exit 1
}
