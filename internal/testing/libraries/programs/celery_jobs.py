"""Make a task of each line of input, and print its result once Celery has it."""

import sys
import threading

from celery import Celery, exceptions  # type: ignore[import-untyped]


def reward(line: str) -> str:
    """Stand for the work."""
    return line


def main() -> None:
    """Run a worker beside the producer, each with its own connections."""
    worker, producer = (
        Celery(broker=sys.argv[1], backend=sys.argv[1]) for _ in range(2)
    )
    worker.task(name="reward")(reward)
    running = worker.Worker(pool="solo", quiet=True, redirect_stdouts=False)
    threading.Thread(target=running.start, daemon=True).start()
    for line in sys.stdin:
        task = producer.send_task("reward", [line.strip()])
        # Celery does not await its subscription, so a busy machine can make it late.
        try:
            task.get(timeout=20, disable_sync_subtasks=False)
        except exceptions.TimeoutError:
            print("no message announced", line, file=sys.stderr)
        print(task.get(disable_sync_subtasks=False), flush=True)


main()
