"""Tells whether anything that a program has started may still be at work when its main thread has finished."""

import os
import sys
import threading

from . import _threads

if sys.platform != "win32":
    import resource


class Work:
    """The threads and child processes of this process. Make it before any lock is taken."""

    def __init__(self) -> None:
        self._children_had_used = _usage_of_ended_children()

    def may_go_on(self) -> bool:
        a_child_ended = _usage_of_ended_children() != self._children_had_used  # and may have left children of its own
        has_green_threads = "greenlet" in sys.modules  # which cannot be listed
        return a_child_ended or _may_have_children() or has_green_threads or _has_other_threads()


def _usage_of_ended_children() -> object:
    if sys.platform == "win32":
        return None
    return resource.getrusage(resource.RUSAGE_CHILDREN)


def _may_have_children() -> bool:
    if sys.platform != "linux":
        return True  # there is no asking without reaping one
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True


def _has_other_threads() -> bool:
    """Count those too that the threading module did not start."""
    listed = threading.enumerate()
    running = {thread.ident for thread in listed} | set(sys._current_frames())
    ours = {thread.ident for thread in listed if isinstance(thread, _threads.Thread)}
    return bool(running - ours - {threading.get_ident(), threading.main_thread().ident})
