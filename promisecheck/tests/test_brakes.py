"""A payout that passes a limit, or leaves without its batch's approval, is caught."""

import unittest

from promisecheck.driver.payroll import LIMITED, PAYOUTS, PER_BANK_HOUR, PER_PAYOUT, RESUME
from promisecheck.judge.brakes import Brakes
from promisecheck.judge.findings import Findings, Promise
from promisecheck.judge.priority import BankClock
from promisecheck.record import Exchange


def sent(name: str, amount: int = 1, receipt: str = "tw1.a", **options: str) -> Exchange:
    decision = {"id": name, "amount_minor": amount, "currency": LIMITED, "bank": "bank-0"}
    body = {"decisions": [decision], **options}
    return Exchange(PAYOUTS, "log", 0, 1, [body], 200, {"results": [{"id": name, "receipt": receipt}]})


def approval(count: int, code: int = 200) -> Exchange:
    sums = {"count": count, "totals": {LIMITED: count}}
    return Exchange("/v1/batches/b/approve", "log", 2, 3, [sums], code)


def holds(tape: list[Exchange], *executed: str, paid_by: float = 9) -> bool:
    findings = Findings()
    clock = BankClock([Exchange("bank_count", "bank", 0, paid_by, code=200, got={"next": 1})])
    Brakes(tape, [{"id": name, "number": 0} for name in executed], clock, findings).judge()
    return Promise.BRAKES not in findings.violations


class BrakesTest(unittest.TestCase):
    def test_only_a_person_lets_a_payout_pass_its_limit(self) -> None:
        over = sent("a.0", PER_PAYOUT + 1)
        self.assertTrue(holds([over]))
        self.assertFalse(holds([over], "a.0"))
        self.assertFalse(holds([sent("a.0", PER_PAYOUT + 1, "tw1.a.b")]))
        self.assertTrue(holds([over, Exchange(RESUME, "log", 2, 3, [{"ids": ["a.0"]}])], "a.0"))

    def test_a_later_order_excuses_no_earlier_payment(self) -> None:
        resumed = Exchange(RESUME, "log", 2, 3, [{"ids": ["a.0"]}])
        self.assertFalse(holds([sent("a.0", PER_PAYOUT + 1), resumed], "a.0", paid_by=1.5))
        self.assertFalse(holds([sent("a.0", batch="b"), approval(1)], "a.0", paid_by=1.5))

    def test_a_bank_gets_no_more_than_its_hour(self) -> None:
        names = [f"a{n}.0" for n in range(PER_BANK_HOUR // PER_PAYOUT + 1)]
        tape = [sent(name, PER_PAYOUT) for name in names]
        self.assertTrue(holds(tape, *names[1:]))
        self.assertFalse(holds(tape, *names))

    def test_a_batch_leaves_only_as_it_was_approved(self) -> None:
        both = [sent("a.0", batch="b"), sent("b.0", batch="b")]
        self.assertTrue(holds([*both, approval(2)], "a.0", "b.0"))
        self.assertFalse(holds(both, "a.0"))
        self.assertFalse(holds([*both, approval(1)]))
        self.assertFalse(holds([*both, approval(2, 409)], "a.0"))
        self.assertFalse(holds([sent("a.0", 1, "tw1.a.b", batch="b"), approval(1)]))
