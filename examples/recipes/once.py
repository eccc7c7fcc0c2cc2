"""Add points exactly once with redis-py, in cluster mode or through the gateway."""

from typing import Any

import tallow_redis
from redis import Redis, RedisCluster

# Pass these to Redis or RedisCluster. By default redis-py 7 waits for a silent gateway for ever.
TIMEOUTS: dict[str, Any] = {"socket_timeout": 5, "socket_connect_timeout": 2}


def add_points(
    client: Redis | RedisCluster,
    request_id: str,
    board: str,
    points: int,
    member: str,
    timeout: float = 30,
) -> float:
    """Add points to a member's score once for each request_id, and return the new score.

    It adapts the client, whose other writes then count once too.
    """
    with tallow_redis.request_id(request_id), tallow_redis.timeout(timeout):
        score: Any = tallow_redis.adapt(client).zincrby(board, points, member)
    return float(score)
