"""What the server's COMMAND table says about a command: its keys, and whether it writes."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

Args = Sequence[Any]

WRAPPER_WIDTHS = {"once": 2, "ifversion": 2, "strict": 1}
OTHER_POPS = frozenset(
    (
        "getdel",
        "getset",
        "hgetdel",
        "lmove",
        "blmove",
        "xreadgroup",
        "eval",
        "evalsha",
        "fcall",
    )
)


def text(word: Any) -> str:
    """Return an argument or a reply as text, for comparing with a keyword."""
    return word.decode(errors="replace") if isinstance(word, bytes) else str(word)


@dataclass(frozen=True)
class Spec:
    """One command's entry."""

    # The number of words, or if negative the least.
    arity: int
    flags: frozenset[str]
    first: int
    last: int
    step: int
    has_subcommands: bool

    def keys(self, args: Args) -> Args:
        """Return the keys. If only some are movable, the fixed ones stand for them."""
        if "pubsub" in self.flags:  # a channel is no key
            return ()
        if self.first:
            end = self.last + 1 if self.last >= 0 else len(args) + self.last + 1
            return args[self.first : end : self.step]
        return movable_keys(args) if "movablekeys" in self.flags else ()


def changes_settings(args: Args) -> bool:
    """Find the commands that could undo a later one, although no flag says that they write."""
    name = " ".join(map(text, args[:2])).lower()
    changes_libraries = (
        "function load",
        "function delete",
        "function flush",
        "function restore",
    )
    return name in ("acl setuser", "acl deluser", "script flush", *changes_libraries)


def may_pop(args: Args) -> bool:
    """Find the commands that may return what they remove or move. No flag says so."""
    name = text(args[0]).lower()
    if name == "set":
        return any(text(option).lower() == "get" for option in args[3:])
    return "pop" in name or name in OTHER_POPS


def option_at(args: Args, option: str) -> int:
    """Find an option of XREAD or XREADGROUP, or else the end. A group or a consumer may have its name too."""
    at = 1
    while at < len(args) and (word := text(args[at]).lower()) != option:
        at += 3 if word == "group" else 1
    return at


def movable_keys(args: Args) -> Args:
    """Return the keys that follow their count, or STREAMS."""
    name = text(args[0]).lower()
    if name.startswith("xread"):
        rest = args[option_at(args, "streams") + 1 :]
        return rest[: len(rest) // 2]
    # A script or a timeout may come before the count.
    at = 2 if name.startswith(("eval", "fcall", "b")) else 1
    if at >= len(args) or not text(args[at]).isdecimal():
        return ()
    step = 2 if name == "msetex" else 1
    return args[at + 1 : at + 1 + int(text(args[at])) * step : step]


class Table:
    """The reply to COMMAND."""

    def __init__(self, entries: Sequence[Args]) -> None:
        self._specs: dict[str, Spec] = {}
        self._add(entries)

    def _add(self, entries: Sequence[Args]) -> None:
        for name, arity, flags, first, last, step, _, _, _, subcommands, *_ in entries:
            self._specs[text(name)] = Spec(
                arity, frozenset(map(text, flags)), first, last, step, bool(subcommands)
            )
            self._add(subcommands)

    def lookup(self, args: Args) -> tuple[Spec | None, Args]:
        """Return a command's entry, and its arguments without the wrappers."""
        name = text(args[0]).lower()
        if 0 < (width := WRAPPER_WIDTHS.get(name, 0)) < len(args):
            return self.lookup(args[width:])
        spec = self._specs.get(name)
        if spec and spec.has_subcommands and len(args) > 1:
            spec = self._specs.get(f"{name}|{text(args[1]).lower()}")
        return spec, args

    def rejects(self, command: Args) -> bool:
        """Tell whether a command in which no key was found is unknown, or lacks its keys or other arguments."""
        spec, args = self.lookup(command)
        if not spec:
            return True
        is_script = text(args[0]).lower().startswith(("eval", "fcall"))
        if "movablekeys" in spec.flags and not is_script:
            return True
        return len(args) != spec.arity if spec.arity > 0 else len(args) < -spec.arity
