"""Decides what becomes of each request after a round."""

from collections.abc import Sequence

from redis import exceptions

from ._ids import Clock
from ._lookups import take_lookup
from ._request import Lookup, Request, Stops
from ._steps import Address, Exchange
from ._verdict import FAULTS, MISDATED, OUT_OF_TURN, Verdict, verdict_of, wire_text


class Judge:
    """The judge of one call's rounds."""

    def __init__(self, clock: Clock, has_begun: bool = False) -> None:
        self._clock, self._has_begun = clock, has_begun
        # Whether the latest rounds have ended a spell of failures.
        self.made_progress = False

    def rounds(
        self, rounds: Sequence[tuple[Exchange, list[Request]]]
    ) -> dict[Address, Exception]:
        """Settle the requests that have their answer. Return why others must be repeated."""
        first = rounds[0][1][0]
        only_asked = any(b[0].is_fencing or b[0].lookup for _, b in rounds)
        causes = {}
        for exchange, batch in rounds:
            self._has_begun |= exchange.sent
            if not first.stem.is_fixed:
                first.stem.is_fixed = any(may_have_run(r, exchange.sent) for r in batch)
        for exchange, batch in rounds:
            if cause := self._round(batch, exchange.sent):
                causes[exchange.address] = cause
        has_waited = first.wait and first.wait.has_time() and rounds[0][0].had_pulse
        self.made_progress = bool(has_waited) or not (causes or only_asked)
        return causes

    def _round(self, batch: list[Request], was_sent: bool) -> Exception | None:
        cause, has_failure = None, False
        repeated: set[int] = set()
        for i, request in enumerate(batch):
            error = request.result
            is_fault = (
                isinstance(error, Exception) and verdict_of(error, was_sent) in FAULTS
            )
            if request.lookup is Lookup.DUE and not is_fault:
                take_lookup(request)
            elif request.unpinned and not is_fault:
                request.take_overtaking()
            elif not isinstance(error, Exception):
                # A read must see the writes that were sent before it.
                if request.id or repeated.isdisjoint(request.slots):
                    take_reply(request)
            elif has_failure and str(error).endswith(OUT_OF_TURN):
                request.give_up(error, Stops.PARTITIONS)
            elif self._must_repeat(batch, i, error, was_sent):
                cause = cause or error
                repeated.update(request.slots)
            has_failure |= request.stops > Stops.NOTHING
        return cause

    def _must_repeat(
        self, batch: list[Request], at: int, error: Exception, was_sent: bool
    ) -> bool:
        request, verdict = batch[at], verdict_of(error, was_sent)
        # Bare redis-py holds one connection for the whole call.
        if self._has_begun and isinstance(error, exceptions.MaxConnectionsError):
            verdict = Verdict.BUSY
        if told := MISDATED.match(wire_text(error)):
            self._clock.set(int(told[1]))
            self._clock.eras.update(dict.fromkeys(request.slots[:1], int(told[2])))
        match verdict:
            case Verdict.BUSY:
                if isinstance(error, exceptions.MovedError):
                    request.route = error.slot_id
                return True
            case Verdict.IN_DOUBT:
                request.in_doubt = True
                if request.wait:
                    request.fence()
                if request.id or not request.writes:
                    return True
            case Verdict.PARTLY_APPLIED:
                request.in_doubt = True
            case _ if request.is_fencing:
                request.is_fencing = request.may_fence = False
                # Sending it again fetches its reply if it has run, and otherwise runs it.
                if wire_text(error).startswith("IDREUSED ") or not request.if_not_run:
                    return False
            case Verdict.ANSWER:
                request.answer(error)
                request.note_limit(error)
                return False
            case Verdict.MISDATED if request.may_redate(batch[at + 1 :]):
                request.start_afresh()
                return True
            # The caller will send the text under a new ID, so no attempt that is on its way may run.
            case Verdict.NO_SCRIPT if request.fence():
                request.if_not_run = error
                return True
        request.give_up(error, None if was_sent else Stops.EVERYTHING)
        return False


def may_have_run(request: Request, was_sent: bool) -> bool:
    """Tell whether the latest attempt may have used the request's ID."""
    if not isinstance(request.result, Exception):
        return request.id is not None
    return verdict_of(request.result, was_sent) in (Verdict.ANSWER, Verdict.IN_DOUBT)


def take_reply(request: Request) -> None:
    """Take a reply that is no error."""
    waits_on = request.wait and request.result is None and not request.wait.is_last
    if request.pins:
        request.pin()
    elif request.is_fencing or waits_on:
        request.start_afresh()
        if request.if_not_run:
            request.give_up(request.if_not_run)
    else:
        request.answer(request.result)
