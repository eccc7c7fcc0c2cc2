"""Lets the Go tests drive redis-py. See scriptDriver in drivers_test.go for the protocol."""

import json
import sys
from typing import Any

from once import TIMEOUTS, add_points
from redis import Redis, RedisCluster


def connect(mode: str, seed: str, proxies: dict[str, str]) -> Redis | RedisCluster:
    """Connect with the recipe's options, reaching each node through its proxy if it has one."""

    def remap(address: tuple[str, int]) -> tuple[str, int]:
        direct = f"{address[0]}:{address[1]}".removeprefix("::ffff:")
        host, port = proxies.get(direct, direct).split(":")
        return host, int(port)

    host, port = seed.split(":")
    if mode == "cluster":
        return RedisCluster(
            host, int(port), decode_responses=True, address_remap=remap, **TIMEOUTS
        )
    return Redis(host, int(port), decode_responses=True, **TIMEOUTS)


def tour(client: Any, prefix: str) -> list[object]:
    """Run the everyday commands through the library's own methods."""
    text, fields, board = f"{prefix}:text", f"{prefix}:fields", f"{prefix}:board"
    client.set(text, "hello", ex=600)
    client.hset(fields, mapping={"level": 3})
    client.zadd(board, {"alice": 1.5, "bob": 2})
    [(leader, score)] = client.zrange(board, 0, 0, desc=True, withscores=True)
    pipeline = client.pipeline(transaction=False)
    piped = pipeline.rpush(f"{prefix}:list", "a").sadd(f"{prefix}:set", "a", "b")
    block = client.pipeline(transaction=True)
    counts = block.incr(f"{prefix}:count").incr(f"{prefix}:count")
    return [
        client.get(text),
        client.get(f"{prefix}:absent"),
        int(client.hgetall(fields)["level"]),
        leader,
        int(score),
        piped.execute(),
        counts.execute(),
    ]


def main() -> None:
    """Answer each line of standard input."""
    _, mode, seed, proxies = sys.argv[1:]
    client = connect(mode, seed, json.loads(proxies))
    for line in sys.stdin:
        operation, *args = json.loads(line)
        result = (
            tour(client, *args) if operation == "tour" else add_points(client, *args)
        )
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
