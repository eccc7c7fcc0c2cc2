"""Adds each line of its input to a board, with redis-py's defaults, and prints it. The line "walk" counts all keys instead."""

import sys
import time

from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError

BOARD = "{event}board"


def answer(client: RedisCluster, line: str) -> str:
    if line == "walk":
        return str(len(set(client.scan_iter(count=1000))))
    client.zadd(BOARD, {line: 1})
    return line if client.zscore(BOARD, line) == 1 else "no score"


def main() -> None:
    client = RedisCluster(host=sys.argv[1], port=int(sys.argv[2]))
    for line in sys.stdin:
        while True:
            try:
                print(answer(client, line.strip()), flush=True)
                break
            except (RedisError, RedisClusterException) as error:
                print("redis-py tries again after", repr(error), file=sys.stderr)
                time.sleep(0.1)


main()
