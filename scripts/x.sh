export XROOT=$(realpath ..) XLOAD=${XLOAD:-'--members 1000000 --players 100000'}
c=$XROOT/candidate
TALLOW_DURATION=100ms TALLOW_WARMUP=1ms $c/scripts/compare.sh --nodes ${XN:-12} --gateways 1 --server-cores ${SC:-0-21} --generator-cores ${GC:-22-31} --port ${XPORT:-7400} --tallow $PWD/t --generator $c/t --companion $c/scripts/x.py --load "$XLOAD" tallow-gateway match --rate 10 > $XROOT/x.all 2>&1 || tail -c 400 $XROOT/x.all
cat $XROOT/x.out
