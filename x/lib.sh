P=${PORT:-25800}; D=$WORK/data; B=${B:-$WORK/t0}; H=10.99.0.1; EH=10.99.0.2; EC=${EC:-16-17}; RC=${RC:-18-23}; GC=${GC:-$RC}; M=${M:-10000000}
C=$H:$((P+20)),$H:$((P+21)),$H:$((P+22))
export TALLOW_PASSWORD=made-up-password REDISCLI_AUTH=made-up-password VALKEYCLI_AUTH=made-up-password TALLOW_CLUSTER_SECRET=made-up-secret-0123456789abcdef0123456789
A() { nsenter -t $(cat $D/a.pid) -n "$@"; }
E() { nsenter -t $(cat $D/b.pid) -n "$@"; }
go_in() { ns=$1 name=$2 cores=$3; shift 3; nsenter -t $(cat $D/$ns.pid) -n taskset -c $cores "$@" >$D/$name.log 2>&1 </dev/null & echo $! >$D/$name.pid; }
start() { mkdir -p $D
 for n in a b; do unshare -n sleep 5000 >/dev/null 2>&1 & echo $! >$D/$n.pid; done; sleep 0.3
 go_in a tun $EC $WORK/tunnel ${COST:-10}; sleep 0.3
 A ip link set tb netns $(cat $D/b.pid); A ip link set lo up; E ip link set lo up
 A ip addr add $H/24 dev ta; A ip link set ta mtu 60000 txqueuelen 10000 up; E ip addr add $EH/24 dev tb; E ip link set tb mtu 60000 txqueuelen 10000 up
 for i in 0 1 2; do go_in a c$i $RC $B controller --dir $D/c$i --listen $H:$((P+20+i)) --controllers $C; done
 for i in 0 1 2; do go_in a n$i $RC $B node --name n$i --machine m$i --dir $D/n$i --controllers $C --listen $H:$((P+i)) --peer-listen $H:$((P+10+i)) --memory 8GiB --simulate-log-delay=3ms; done
 sleep 1; A timeout 20 $B init --controllers $C --nodes 3 --partitions 8 || return
 A taskset -c $GC $B bench load --members $M --players 0 --target tallow-plain --seeds $H:$P 2>&1 | tail -1
 go_in a g $RC $B gateway --listen 127.0.0.1:$((P+30)) --seeds $H:$P
}
stop() { kill -9 $(cat $D/*.pid) 2>/dev/null; sleep 0.5; rm -rf $D; }
info() { E timeout 5 python3 -c "
import socket
s=socket.create_connection(('$EH',$P+3));s.sendall(b'AUTH made-up-password\r\nINFO $1\r\nQUIT\r\n');print(s.makefile().read())" 2>/dev/null; }
edge() { # binary
  [ -f $D/e.pid ] && { kill -9 $(cat $D/e.pid); sleep 0.5; } 2>/dev/null
  go_in b e $EC $1 node --name e --machine me --dir $D/e --controllers $C --listen $EH:$((P+3)) --peer-listen $EH:$((P+13)) --memory 6GiB
  sleep 1.5; A $B hot bench:board --edges 1 --controllers $C >/dev/null 2>&1; for i in $(seq 120); do info copies | grep -q state=ready && break; sleep 0.5; done
}
bg() { A taskset -c $GC $B bench event --members $M --players 0 --target tallow-gateway --gateway 127.0.0.1:$((P+30)) --seeds $H:$P --rate ${BG:-776000} --slice 100000 --servers 8 --warmup 0s --duration $1 --no-verify --shards 2 --shard 1 --start-at $2 --seed $2; }
fg() { d=$1; s=$2; shift 2; A taskset -c $GC $B bench event --members $M --players 0 --target tallow-plain --seeds $H:$P --rate ${FG:-25000} --servers 200 --warmup 0s --duration $d --no-verify --shards 2 --shard 0 --start-at $s --seed $s "$@"; }
cpu() { awk '{print $14+$15}' /proc/$(cat $D/$1.pid)/stat; }
segs() { E ss -tinH "sport = :$((P+3))" | grep -oE '\b(data_)?segs_(in|out):[0-9]+' | awk -F: '{s[$1]+=$2} END{print s["data_segs_in"]+0,s["data_segs_out"]+0}'; }
snap() { echo $(date +%s.%N) $(cpu e) $(cpu tun) $(segs) $(awk '/tb:/{print $3,$11}' /proc/$(cat $D/b.pid)/net/dev) $(cat /proc/$(cat $D/e.pid)/task/*/status | awk '/^voluntary_ctxt/{s+=$2}END{print s}'); }
run() { T=${T:-7}; s=$(( $(date +%s)+2 )); bg ${T}s $s >$WORK/bg.log 2>&1 & b=$!; fg ${T}s $s "$@" >$WORK/fg.log 2>&1 & f=$!
 sleep 2.5; a=$(snap); if [ -n "$PERF" ]; then perf record -q -g -o $WORK/perf.data -F 2000 -p $(cat $D/e.pid) -- sleep $((T-2)); else sleep $((T-2)); fi; z=$(snap); wait $b $f
 echo "$a
$z" | awk 'NR==1{split($0,a)} NR==2{n=split("t edge tun datain dataout in out sleeps",k); for(i=2;i<=n;i++) printf "%s=%.0f ",k[i],($i-a[i])/($1-a[1])}'
 echo $(awk '/^all /{print "| " $3 "/s p50 " $4 " p99 " $5} /^errors: [^0]|WRONG/{print}' $WORK/fg.log $WORK/bg.log); }
sleeps() { perf script -i $WORK/perf.data -F ip,sym 2>/dev/null | awk 'BEGIN{RS="";FS="\n"} {all++;s="";n=0;split($1,t," "); if(t[2]!~/finish_task|_raw_spin_unlock_irq/) next; w++; for(i=1;i<=NF&&n<9;i++){split($i,a," "); if(a[1]!~/^ffff/){sub(/.*\//,"",a[2]); sub(/^runtime./,"",a[2]); s=s" "a[2];n++}} c[substr(t[2],1,6) s]++} END{print all,"all"; print w,"sched"; for(k in c) print c[k],k}' | sort -rn | head -22; }
top() { perf report -i $WORK/perf.data --children --stdio -g none 2>/dev/null | grep -v '^#' | grep -F '[.]' | sed 's/lanternfall.example.tallow.internal.//' | awk '{print $1,$2,$NF}' | head -${1:-60}; }
