# shellcheck shell=bash
# For compare.sh: makes the loopback of its own network namespace behave like the network between small machines.

# group_of NUMBER prints the group ID that a node must run with, by which the connections that it opens are known.
group_of() { echo $((61000 + $1)); }

# cap_packets RATE NODES CLIENT-PORT PEER-PORT drops what each node sends and receives beyond RATE packets a second,
# whoever it is for, as a cloud does. The ports are those of the first node.
cap_packets() {
  local i bit
  {
    echo 'table ip machines { chain owners { type filter hook output priority 0;'
    for ((i = 0; i < $2; i++)); do
      bit=$((1 << i))
      echo "ct state new meta skgid $(group_of "$i") ct mark set ct mark or $bit"
      echo "ct state new tcp dport { $(($3 + i)), $(($4 + i)) } ct mark set ct mark or $bit"
    done
    echo '}; chain wire { type filter hook input priority 0;' # a sender would be told of a drop on the way out
    for ((i = 0; i < $2; i++)); do
      echo "ct mark and $((1 << i)) != 0 limit rate over $1/second burst $(($1 / 100)) packets counter drop"
    done
    echo '}; }'
  } | nft -f -
}

# dropped_packets prints how many each node has lost to that.
dropped_packets() { nft list table ip machines | sed -n 's/.*counter packets \([0-9]*\).*/\1/p' | paste -sd ' '; }

# divert_ports DEVICE FIRST LAST sends the packets of those ports through a device that scripts/delay serves.
divert_ports() {
  local port side
  ip tuntap add "$1" mode tun
  ip link set "$1" mtu 65535 txqueuelen 10000 up
  sysctl -q "net.ipv4.conf.$1."{route_localnet=1,accept_local=1,rp_filter=0} net.ipv4.conf.all.rp_filter=0
  tc qdisc add dev lo clsact
  for port in $(seq "$2" "$3"); do
    for side in sport dport; do
      tc filter add dev lo egress protocol ip u32 match ip "$side" "$port" 0xffff action mirred egress redirect dev "$1"
    done
  done
}
