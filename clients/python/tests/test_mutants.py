"""Shows that the tests can fail: it breaks each safety rule in turn, and sees that a directed test catches it."""

import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from concurrent import futures
from pathlib import Path

ROOT = Path(__file__).parents[1]

# The rule (see internal/core/RULES.md), the test that must catch it, the file, and the text with what replaces it.
# fmt: off
MUTANTS = [
    ("L2", "leases_run_from_the_send", "_core/lease.py", "self.cache_until, sent_at +", "self.cache_until, self.now +"),
    ("L2", "leases_run_from_the_send", "_core/lease.py", "self.sure_until, sent_at +", "self.sure_until, self.now +"),
    ("L2", "leases_run_from_the_send", "_core/lease.py", "duration - duration // 50", "duration"),
    ("L2", "leases_run_from_the_send", "_core/reader.py", "self._leases.covers_cache(now) and self._cache", "self._cache"),
    ("L2", "slow_open_begins_in_jeopardy", "_core/session.py", "asked_at = self._first_connected", "asked_at = self.leases.now"),
    ("L2", "first_lease_counts", "_core/session.py", "min(self._first_connected, self.leases.now)", "self.leases.now"),
    ("L2", "renewal_of_no_keep_alive", "_core/lease.py", "sent_at in self._asked and ", ""),
    ("L2", "clock_counts_sleep", "_clock.py", "boot = time.clock_gettime_ns(time.CLOCK_BOOTTIME)", "boot = before"),
    ("L2", "clock_is_not_slewed", "_clock.py", "time.CLOCK_MONOTONIC_RAW) + known", "time.CLOCK_MONOTONIC) + known"),
    ("L2", "holder_that_wakes", "_driver.py", "reader.cached(_clock.now(),", "reader.cached(self.session.leases.now,"),
    ("L3", "in_jeopardy_reads_fail", "_core/session.py", "leases.now >= leases.session_until", "leases.now >= leases.grace_until"),
    ("L3", "in_jeopardy_reads_fail", "_core/calls.py", " and call.window is not self.reads", ""),
    ("L3", "late_renewal_does_not_end_jeopardy", "_core/session.py", "if leases.now < leases.session_until else", "if True else"),
    ("L3", "holder_that_wakes", "_driver.py", "self.left_at(now) <= 0 else", "False else"),
    ("L3", "guard_stays_ended", "lock.py", "self._driver.status.doubts != self._doubts", "False"),
    ("L3", "grant_that_comes_in_jeopardy", "lock.py", "run out since.\n", "run out since.\n        return\n"),
    ("L3", "block_reports_that_its_lock_was_lost", "lock.py", "raise doubt from None", "pass"),
    ("L4", "lock_is_let_go_before", "lock.py", "self._released = True", "pass"),
    ("L4", "close_lets_go_before", "_core/session.py", "        self.reader.stop(cause)\n", ""),
    ("L4", "close_lets_go_before", "_core/session.py", "        if not leases.state.final:", "        if True:"),
    ("L4", "release_follows_an_unanswered_acquire", "_core/calls.py", "successor.lane = call.lane", "pass"),
    ("L4", "interrupted_wait_withdraws", "client.py", "lock._withdraw(e)", "lock._driver.post(lock._driver.session.close)"),
    ("L3", "task_is_given_no_grant", "aio.py", "            return False\n", "            return True\n"),
    ("L4", "task_is_given_no_grant", "aio.py", "self._lock._withdraw(e)", "pass"),
    ("P14", "only_pages_that_join_up", "_core/feed.py", " if change.revision > reached]", "]"),
    ("P14", "only_pages_that_join_up", "_core/feed.py", "reached and page.since > reached", "False"),
    ("P14", "nothing_of_another_revision", "_core/feed.py", " and answer.stat.generation == node.stat.generation", ""),
    ("P14", "nothing_of_another_revision", "_core/feed.py", "change.revision > self.revision", "True"),
    ("P14", "no_older_than_its_own_first", "_core/feed.py", " and self.revision >= self._at_least", ""),
    ("S4", "altered_page_is_asked_for_again", "_core/calls.py", "page.checksum == checksums.of_page(self.request.feed, page)", "True"),
    ("C1", "dropped_entry_is_forgotten", "_core/reader.py", "Forget(name, self._calls.last_id)", "Forget(name, self._calls.last_id + 1)"),
    ("C3", "not_cacheable_is_not_kept", "_core/reader.py", " and result.answer.cacheable", ""),
    ("C4", "answer_that_an_invalidation_overtook", "_core/reader.py", "answer, call.generation)", "answer, self._cache.generation(entry))"),
    ("C4", "late_answer_that_may_not_be_cached", "_core/cache.py", "        if not self.valid(entry):\n", "        if True:\n"),
    ("C4", "metadata_is_not_taken", "_core/cache.py", " or (answer.stat_only and not stat_only)", ""),
    ("C4", "later_read_shares_an_answer", "_core/reader.py", "self._current(self._leases.now, entry, _read_of(call).stat_only)", "entry.answer"),
    ("C4", "end_of_a_session_revives", "_core/reader.py", "self._cache.clear()", "self._cache.clear()\n        self._cache._invalidations = 1"),
    ("C5", "renewal_carries_invalidations", "_core/session.py", "in renewal.unacknowledged:", "in []:"),
    ("C5", "hit_that_a_step_overlaps", "_driver.py", "steps % 2 or ", ""),
    ("C5", "hit_that_a_step_overlaps", "_driver.py", "if self._steps == steps else", "if True else"),
    ("C6", "renewal_after_a_lapse", "_core/session.py", "not leases.covers_cache(leases.now)", "False"),
    ("C6", "renewal_after_a_lapse", "_core/session.py", "covers_cache(leases.now)", "covers_cache(renewal.keep_alive)"),
    ("C6", "only_within_its_horizon", "_core/lease.py", "changed_at < self._horizon", "changed_at <= self._horizon"),
    ("C6", "only_within_its_horizon", "_core/lease.py", "ours.isdisjoint(horizon.earlier_epochs)", "not horizon.earlier_epochs"),
    ("C6", "only_within_its_horizon", "_core/lease.py", "if horizon and in_time else", "if horizon else"),
    ("C6", "only_within_its_horizon", "_core/checksums.py", "renewal.epoch == 0 or ", ""),
    ("S4", "only_within_its_horizon", "_core/checksums.py", "horizon.checksum == of_horizon(renewal.epoch, horizon)", "True"),
    ("C6", "pause_before_a_renewal_is_read", "_driver.py", "frames = self.link.read()\n",
        "early, frames = _clock.now(), self.link.read()\n        self.session.advance(early)\n"
        "        while frames:\n            self.link.receive(frames.pop(0))\n"),
    ("C7", "acknowledged_in_its_epoch", "_core/session.py", "Ack(invalidation.epoch,", "Ack(0,"),
    ("C7", "acknowledged_in_its_epoch", "_core/session.py", "self.reader.invalidate(invalidation)", "pass"),
    ("C8", "revalidation_restores_only", "_core/reader.py", "i < len(good) and good[i]", "i < len(good)"),
    ("C8", "failed_revalidation", "_core/reader.py", "i < len(good) and good[i]", "i >= len(good) or good[i]"),
    ("C8", "revalidation_that_an_invalidation", "_core/reader.py", "answer, generation)", "answer, self._cache.generation(entry))"),
    ("changes", "changes_that_do_not_fit", "_core/listing.py", "since != have.version or ", ""),
    ("changes", "watch_reads_one_page", "_core/reader.py", " is None or answer.partial:", " is None:"),
    ("changes", "listing_is_brought_up_to_date", "_core/listing.py", "answer.version == self.cacheable_at", "bool(self.cacheable_at)"),
    ("A2", "revocation_voids_every_name", "_core/reader.py", "if invalidation.all:", "if False:"),
    ("F4", "watch_is_never_left_void", "_core/reader.py", "invalidate(entry)\n            self._poll_if_needed(entry)", "invalidate(entry)"),
    ("F4", "watch_is_never_left_void", "_core/reader.py", "result)\n            self._poll_if_needed(entry)", "result)"),
    ("F4", "watch_outlasts_a_lapse", "_core/reader.py", "if entry.watches and entry.answer:", "if False:"),
    ("F4", "watch_outlasts_a_lapse", "_core/reader.py", "_to_revalidate:\n            self._poll_if_needed(entry)", "_to_revalidate:\n            pass"),
    ("F4", "answer_from_before_it_began", "_core/reader.py", "if not watch.polled:", "if False:"),
    ("F4", "held_polls_do_not_starve", "_core/reader.py", "in list(self._calls.long_polls.queue):", "in []:"),
    ("P8", "sent_again_exactly", "_core/calls.py", "            call.unanswered = False\n        self._refused",
        "            call.request.id = self.next_id()\n        self._refused"),
    ("P8", "sent_again_exactly", "_core/calls.py", "request.change.lane = call.lane", "pass"),
    ("P8", "only_a_change_that_was_sent", "_core/calls.py", "if call.may_have_arrived and change", "if False and change"),
    ("P8", "shed_change_has_no_effect_only", "_core/calls.py", "request.timeout and not call.may_have_arrived", "request.timeout"),
    ("P8", "unknown_error_is_an_unknown_outcome", "_core/protocol.py", "errors.UnknownOutcome if of_change else ", ""),
    ("P8", "change_that_times_out", "_driver.py", "self.result(outcome, NEVER)", "self.result(outcome if outcome.result and _clock.now() < deadline else Outcome(), 0)"),
    ("identity", "new_connection_names_the_session", "_core/connector.py", "self.book.keep_to(welcome)", "pass"),
    ("identity", "names_its_cell_to_every_server", "_core/addresses.py", "cell_id = self._session_cell_id or (", "cell_id = ("),
    ("identity", "no_welcome_from_another_cell", "_core/connector.py", "if other_cell or (error", "if (error"),
    ("identity", "no_welcome_from_another_cell", "_core/connector.py", "elif not welcome.cell_id:", "elif False:"),
    ("identity", "most_of_its_addresses", "_core/connector.py", "not self.census.means(welcome.cell_id):", "False:"),
    ("identity", "which_cell_is_meant", "_core/census.py", "certified or bool(cell.identity)", "True"),
    ("restoration", "which_cell_is_meant", "_core/census.py", " and not self.awaited(cell_id)", ""),
    ("restoration", "which_cell_is_meant", "_core/census.py", " if not self._successor_of(cell_id)", ""),
    ("identity", "which_cell_is_meant", "_core/census.py", "2 * owned > servers", "2 * owned >= servers"),
    ("identity", "which_cell_is_meant", "_core/census.py", "if known.has_master():  #", "if True:  #"),
    ("identity", "which_cell_is_meant", "_core/address.py", 'self.identity in ("", welcome.cell)', "True"),
    ("identity", "learned_address_must_lead", "_core/addresses.py", "if may_be_any_cell else", "if True else"),
    ("fork", "child_that_c_code_forked", "_driver.py", "return os.getpid(), _forks", "return 0, _forks"),
    ("fork", "child_that_has_its_ancestors_pid", "_driver.py", "return os.getpid(), _forks", "return os.getpid(), 0"),
    ("fork", "driver_that_outlives_a_fork", "_driver.py", "            if not self.forked:\n", "            if True:\n"),
    ("fork", "driver_that_outlives_a_fork", "_driver.py", "if self.forked:  # while the step", "if False:  # while the step"),
]
# fmt: on


def run_mutant(mutant):
    """Return what the catching test says of a copy of the package that has the mutation."""
    _, catcher, file, text, replacement = mutant
    with tempfile.TemporaryDirectory() as copy:
        for folder in "bastion", "tests":
            shutil.copytree(ROOT / folder, Path(copy, folder), ignore=shutil.ignore_patterns("__pycache__"))
        source = Path(copy, "bastion", file)
        source.write_text(source.read_text().replace(text, replacement))
        modules = ["tests.test_session", "tests.test_connector", "tests.test_address", "tests.test_driver", "tests.test_feed"]
        return subprocess.run([sys.executable, "-m", "unittest", "-k", catcher, *modules], cwd=copy, capture_output=True, text=True).stderr


class MutantTest(unittest.TestCase):
    def test_every_mutation_still_applies(self):
        for rule, _, file, text, _ in MUTANTS:
            self.assertEqual((ROOT / "bastion" / file).read_text().count(text), 1, f"{rule}: {text!r} in {file}")

    # This is off by default: see the flag -mutants in python_test.go, which sets it, and journal/test-review.md.
    @unittest.skipUnless(os.environ.get("BASTION_MUTANTS"), "set BASTION_MUTANTS=1, or run make mutants")
    def test_every_mutant_is_caught(self):
        with futures.ThreadPoolExecutor(4) as pool:
            for mutant, said in zip(MUTANTS, pool.map(run_mutant, MUTANTS)):
                with self.subTest(mutant=mutant):
                    # An assertion must fail. An exception may only show that the mutation is broken.
                    self.assertRegex(said, r"Ran 1 test .*\n\nFAILED \(failures=1\)", "sharpen the test, or mend the mutation")
