"""Make each write of a redis-py client take effect once, whatever is lost or retried.

    client = tallow_redis.adapt(redis.RedisCluster(host, port))

The program's calls and their replies stay as they are. docs/clients.md#adapters has the rules.
"""

from typing import TypeVar

import redis
import redis.asyncio

from . import _asyncio, _sync
from ._request import request_id, timeout
from ._verdict import UnknownError

__all__ = ["UnknownError", "adapt", "request_id", "timeout"]

Client = TypeVar(
    "Client",
    bound=redis.Redis
    | redis.RedisCluster
    | redis.asyncio.Redis
    | redis.asyncio.RedisCluster,
)


def adapt(client: Client) -> Client:
    """Change a client in place, and return it. A second call does nothing."""
    if "_tallow" in vars(client):
        return client
    if isinstance(client, redis.client.Pipeline | redis.cluster.ClusterPipeline):
        raise TypeError("adapt the client, not its pipeline")
    if isinstance(client, redis.Redis | redis.RedisCluster):
        _sync.Adapter(client).install()
    elif isinstance(client, redis.asyncio.Redis | redis.asyncio.RedisCluster):
        _asyncio.Adapter(client).install()
    else:
        raise TypeError(f"cannot adapt a {type(client).__name__}")
    return client
