"""What the example makes of each answer. The log is left out."""

import contextlib
import io
import unittest
from unittest import mock

import engine


def printed(*results: engine.Json) -> list[str]:
    with (
        mock.patch("sys.argv", ["engine.py", "trust.json"]),
        mock.patch("pathlib.Path.read_text", return_value="{}"),
        mock.patch("engine.pay_out", return_value=results),
        contextlib.redirect_stdout(io.StringIO()) as out,
    ):
        engine.main()
    return out.getvalue().splitlines()


class AnswersTest(unittest.TestCase):
    def test_a_returned_payout_is_not_called_refused(self) -> None:
        lines = printed({"status": "returned", "slot": 1}, {"status": "executed", "slot": 2})

        self.assertEqual(lines, ["py-wk01-1 slot 1 returned", "py-wk01-2 slot 2 executed"])

    def test_an_answer_replaces_only_an_older_event(self) -> None:
        outcomes = engine.Outcomes()
        outcomes.store_event({"id": "a", "outcome": "returned", "outcome_at_ms": 5})

        for at_ms, kept in ((0, "returned"), (5, "returned"), (6, "paid")):
            outcomes.store_answer({"id": "a", "outcome": "paid", "outcome_at_ms": at_ms})
            self.assertEqual(outcomes.by_id, {"a": kept})

    def test_a_refusal_ends_the_run(self) -> None:
        with self.assertRaisesRegex(SystemExit, "py-wk01-2 is refused or unanswered: no such bank"):
            printed({"status": "pending", "slot": 1}, {"status": "refused", "detail": "no such bank"})
