#!/bin/bash
n=$(cat ./count 2>/dev/null || echo 0); echo $((n+1)) > ./count
V=("X=0" "X_NAP=1ms" "X_ACKS=1" "X_HOLD=50" "X_ACKS=1 X_HOLD=50" "X_ACKS=1 X_HOLD=50 X_NAP=1ms" "X_ACKS=1 X_HOLD=100 X_NAP=1ms" "X_ACKS=1 X_HOLD=50 X_NAP=2ms")
case $PWD in *start*) FG=25000;; *) FG=38000;; esac
for k in 0 1 2; do (
 export WORK=$PWD/w$k; mkdir -p $WORK; cp tunnel $WORK/; B=$PWD/t EC=$((k*10))-$((k*10+1)) RC=$((k*10+2))-$((k*10+7)) GC=$((k*10+8))-$((k*10+9)) M=5000000 COST=35
 . x/lib.sh; start >$WORK/start.log 2>&1
 for j in 0 1 2 3; do v=$(( (n*12 + j*3 + k) % 8 )); (export ${V[v]}; edge $B); echo "v$v $(T=6 run | sed 's/data/d/g')"; done > $WORK/out 2>&1; stop ) 2>/dev/null &
done; wait; sort w?/out
