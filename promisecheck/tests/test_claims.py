"""A ledger that ends with another story than the banks' is caught."""

import unittest
from dataclasses import replace

from promisecheck.judge.claims import judge_claims, judge_strays
from promisecheck.judge.findings import Findings
from promisecheck.judge.story import Story
from promisecheck.record import Exchange, claim_code
from promisecheck.tests.samples import STORY

EXECUTED, REJECTED = replace(STORY, transfers=1), replace(STORY, closed=True, rejected=True, never_at=2)


def violations(story: Story, claim: int) -> int:
    findings = Findings()
    judge_claims({"a": story}, lambda _lane, _slot: claim, ["bank-0", "bank-1"], findings)
    return findings.violations.total()


class ClaimsTest(unittest.TestCase):
    def test_a_true_ledger_passes(self) -> None:
        self.assertEqual(0, violations(EXECUTED, claim_code(0, "executed")))
        self.assertEqual(0, violations(REJECTED, claim_code(0, "bank_rejected")))
        self.assertEqual(0, violations(STORY, 0))

    def test_a_forgotten_or_misfiled_payment_is_caught(self) -> None:
        for claim in (
            0,
            claim_code(0, "in_doubt"),
            claim_code(0, "bank_rejected"),
            claim_code(1, "executed"),
        ):
            self.assertEqual(1, violations(EXECUTED, claim))
        self.assertEqual(1, violations(REJECTED, 0))

    def test_a_cancelled_doubt_that_is_left_to_a_person_must_stay_claimed(self) -> None:
        left, doubt = replace(STORY, left_cancelled=True), claim_code(0, "in_doubt")
        self.assertEqual(0, violations(left, doubt))
        for claim in (0, claim_code(0, "executed"), claim_code(1, "in_doubt")):
            self.assertEqual(1, violations(left, claim))

    def test_no_other_payment_may_end_in_doubt(self) -> None:
        doubt = claim_code(0, "in_doubt")
        self.assertEqual(1, violations(STORY, doubt))
        for ended in (replace(STORY, never_at=2), EXECUTED, REJECTED):
            self.assertEqual(1, violations(replace(ended, left_cancelled=True), doubt))

    def test_a_payment_that_no_bank_made_is_caught(self) -> None:
        self.assertEqual(1, violations(STORY, claim_code(0, "executed")))
        findings = Findings()
        judge_strays([Exchange("claims", "gateway", 0, got={"bank": "bank-0", "strays": [5]})], findings)
        self.assertEqual(1, findings.violations.total())
