"""No job may lack its data. So a request that hands over work must not run behind a failed write of a lower stage.

The stages are the server's, which can only apply them within a round. Its table of commands does not list them.
"""

from collections.abc import Iterable

NO_STAGE, DATA, ADDS_WITH_DATA, ADDS, PUSHES_WITH_DATA, PUSHES = range(6)

GROUPS = {
    "lpush rpush lpushx rpushx linsert lmove blmove rpoplpush brpoplpush xadd": "pushes",
    "publish spublish": "pushes",
    "zadd sadd smove": "adds",
    "eval evalsha fcall": "data adds",
    "zincrby zincrtie geoadd": "scores",
}
KINDS = {
    name: kinds.split() for names, kinds in GROUPS.items() for name in names.split()
}


def stages_of(writes: Iterable[str]) -> tuple[int, int]:
    """Return the stage of a command or block, and the highest that it waits for.

    It takes the names of the commands that change data or publish.
    """
    kinds = {kind for name in writes for kind in KINDS.get(name, ("data",))}
    if "pushes" in kinds:
        stage = PUSHES if len(kinds) == 1 else PUSHES_WITH_DATA
    elif "data" in kinds:
        stage = ADDS_WITH_DATA if "adds" in kinds else DATA
    else:
        stage = ADDS if kinds else NO_STAGE
    return stage, stage - 1 if "adds" in kinds or "pushes" in kinds else NO_STAGE
