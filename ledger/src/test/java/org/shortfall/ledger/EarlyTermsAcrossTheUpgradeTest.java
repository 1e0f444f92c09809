package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.ledger.ValuesInTimeTest.dividend;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Activation;

/** The account A is short of a call, whose terms version 6 takes ahead of an action. */
class EarlyTermsAcrossTheUpgradeTest {
    private static final long DAY_S = 86_400;

    private final Desk desk = new Desk(
            Version.V6,
            terms("X kind=stock price=100"),
            terms("C kind=call underlying=X strike=110 price=5 expiry=1970-06-19"),
            account("A", 0),
            new OpeningPosition("A", "", "C", -1));

    @ParameterizedTest
    @CsvSource({
        "deliverable=10, 1, 10, true",
        "deliverable=10, 1, 10, false",
        "strike=73.33, 3, 2, true",
        "strike=73.33, 3, 2, false"
    })
    void theyFlagAheadOfAnUnevenSplit(String change, int newShares, int oldShares, boolean isSentBeforeUpgrade) {
        change(change);
        Input split = split(newShares, oldShares, 2 * DAY_S);
        if (isSentBeforeUpgrade) {
            save(split);
        }
        upgrade();
        if (!isSentBeforeUpgrade) {
            assertThat(isFlagged()).isFalse();
            save(split);
        }

        assertThat(isFlagged()).isTrue();
    }

    @Test
    void andAheadOfASpecialDividend() {
        change("strike=100");
        upgrade();
        save(dividend(1, "10", 2 * DAY_S, "special"));

        assertThat(isFlagged()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"deliverable=100, 2", "deliverable=10, 20", "strike=100, 20"})
    void termsThatAreUsualOrLongBeforeTheActionDoNot(String change, int splitDay) {
        change(change);
        save(split(1, 10, splitDay * DAY_S));
        upgrade();

        assertThat(isFlagged()).isFalse();
    }

    @Test
    void aMultiplierFlagsAheadOfAnUnevenSplit() {
        desk.clock(100);
        save(terms("D kind=call underlying=X strike=120 price=5 expiry=1970-06-19"));
        save(Rows.of(RowKind.INSTRUMENTS, "instrument=D multiplier=150 stated_at=100"));
        save(split(3, 2, 2 * DAY_S));
        desk.rig.apply(new Activation(Version.V8));
        desk.fill("A", "D", -1, "5", 100);

        assertThat(isFlagged()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"2, true", "20, false"})
    void underVersion8AnyOldOptionFlagsAheadOfAnActionSoonAfterTheUpgrade(int day, boolean flags) {
        desk.clock(100);
        desk.rig.apply(new Activation(Version.V8));
        assertThat(isFlagged()).isFalse();

        save(dividend(1, "10", day * DAY_S, "special"));

        assertThat(isFlagged()).isEqualTo(flags);
    }

    @Test
    @ExpectedToFail(
            value = "Version 6 did not record since when an option has had its deliverable",
            withExceptions = AssertionError.class)
    void anOldDeliverableDoesNotFlagAheadOfASplitSoonAfterTheUpgrade() {
        holdAnOddContractAndUpgradeOnDay(30);
        save(split(3, 2, 32 * DAY_S));

        assertThat(desk.causesAfterRestart("A")).doesNotContain(UNADJUSTED_OPTION);
    }

    @Test
    @ExpectedToFail(
            value = "Version 6 did not record since when an option has had its deliverable",
            withExceptions = AssertionError.class)
    void norAheadOfASpecialDividendSoonAfterIt() {
        holdAnOddContractAndUpgradeOnDay(30);
        save(dividend(1, "10", 32 * DAY_S, "special"));

        assertThat(desk.causesAfterRestart("A")).doesNotContain(UNADJUSTED_OPTION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norAheadOfEitherLongAfterIt(boolean isSplit) {
        holdAnOddContractAndUpgradeOnDay(10);
        desk.clock(30 * DAY_S);
        save(isSplit ? split(3, 2, 32 * DAY_S) : dividend(1, "10", 32 * DAY_S, "special"));

        assertThat(desk.causesAfterRestart("A")).doesNotContain(UNADJUSTED_OPTION);
    }

    private void holdAnOddContractAndUpgradeOnDay(int day) {
        save(terms("D kind=call underlying=X strike=120 deliverable=10 price=5 expiry=1970-06-19"));
        save(new OpeningPosition("A", "", "D", -1));
        desk.clock(day * DAY_S);
        upgrade();
    }

    private void change(String cells) {
        desk.clock(100);
        save(Rows.of(RowKind.INSTRUMENTS, "instrument=C stated_at=100 " + cells));
    }

    private static Input split(int newShares, int oldShares, long effectiveS) {
        return Rows.of(
                RowKind.SPLITS,
                "source=splits sequence=1 instrument=X new_shares=%d old_shares=%d effective=%d"
                        .formatted(newShares, oldShares, effectiveS));
    }

    private void save(Input input) {
        // A failure here must not pass for the expected one.
        if (desk.send(input) == Outcome.REFUSED) {
            throw new IllegalStateException("refused: " + input);
        }
    }

    private void upgrade() {
        desk.rig.apply(new Activation(Version.V7));
    }

    private boolean isFlagged() {
        return desk.causesAfterRestart("A").contains(UNADJUSTED_OPTION);
    }
}
