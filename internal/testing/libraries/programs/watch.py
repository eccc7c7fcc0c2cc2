"""Takes the steps of a transaction that adds 1 to a wallet, one for each line of its input, with redis-py's defaults."""

import sys

from redis.cluster import RedisCluster
from redis.exceptions import RedisError

WALLET = "{event}wallet"


def main() -> None:
    client = RedisCluster(
        host=sys.argv[1], port=int(sys.argv[2]), decode_responses=True
    )
    pipe, seen = client.pipeline(transaction=True), 0  # type: ignore[no-untyped-call]
    for line in sys.stdin:
        step = line.strip()
        try:
            if step == "watch":
                pipe.reset()
                pipe.watch(WALLET)
            elif step == "read":
                seen = int(str(pipe.get(WALLET)))
            else:
                pipe.multi()
                pipe.set(WALLET, seen + 1)
                pipe.execute()
            print("done", flush=True)
        except RedisError as error:
            print("failed:", repr(error), flush=True)


main()
