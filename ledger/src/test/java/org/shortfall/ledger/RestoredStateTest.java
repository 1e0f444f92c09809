package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Reason.Cause.OLD_PRICE;
import static org.shortfall.model.Reason.Cause.UNVERIFIED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.CutOff;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Reason;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Restoration;

/** A shard is recovered at second 100, and its recovery is dismissed at second 200. */
class RestoredStateTest {
    private static final long FAR_NS = 50_000 * SECOND;
    private static final Tick PRICE = new Tick("X", 100 * ONE, 10 * SECOND).goodUntil(FAR_NS);
    private static final String ALL_TERMS = "account=A method=rules house_multiplier=1";

    private Desk desk = open(Version.CURRENT);

    private static Desk open(Version version) {
        Desk opened = new Desk(
                version,
                Rows.terms("X kind=stock price=100 feed=manual"),
                Inputs.account("A", 0),
                Inputs.account("B", 0));
        opened.clock(20);
        opened.send(PRICE);
        opened.fill("A", "X", 10, "100", 20);
        return opened;
    }

    @Test
    void anAccountIsFlaggedUntilBothItsStatementAndItsTermsAreIn() {
        recover();
        dismiss();
        assertThat(causes("A")).containsExactly(UNVERIFIED, UNVERIFIED);

        bookStatement(150, true);
        assertThat(causes("A")).containsExactly(UNVERIFIED);

        stateTerms(ALL_TERMS + " stated_at=150");
        assertThat(causes("A")).isEmpty();
        assertThat(causes("B")).containsExactly(UNVERIFIED, UNVERIFIED);
    }

    @Test
    void evidenceFromDuringTheRecoveryCounts() {
        recover();
        bookStatement(150, true);
        stateTerms(ALL_TERMS + " stated_at=150");
        dismiss();

        assertThat(causes("A")).isEmpty();
    }

    @Test
    void oldOrPartialEvidenceDoesNot() {
        recover();
        dismiss();

        bookStatement(90, true);
        bookStatement(150, false);
        stateTerms(ALL_TERMS + " stated_at=90");
        stateTerms("account=A method=rules stated_at=150");

        assertThat(causes("A")).containsExactly(UNVERIFIED, UNVERIFIED);
    }

    @Test
    void version7TrustsWhatWasRestored() {
        desk = open(Version.V7);
        recover();
        dismiss();

        assertThat(causes("A")).isEmpty();
        assertThat(isPriceOld()).isFalse();
    }

    @Test
    void aPriceSetByHandIsOldUntilItIsSentAgain() {
        assertOldUntilResent(PRICE);
    }

    @Test
    void soIsAnOverride() {
        Input override = new PriceOverride("X", 90 * ONE, "kim", "halted", 15 * SECOND).goodUntil(FAR_NS);
        assertThat(desk.send(override)).isEqualTo(Outcome.SAVED);

        assertOldUntilResent(override);
    }

    private void assertOldUntilResent(Input price) {
        assertThat(isPriceOld()).isFalse();
        recover();
        dismiss();
        assertThat(isPriceOld()).isTrue();

        desk.send(price);
        assertThat(isPriceOld()).isFalse();
    }

    private boolean isPriceOld() {
        desk.restart();
        return desk.rig.read("A").staleReasons().stream().anyMatch(reason -> reason.cause() == OLD_PRICE);
    }

    private void recover() {
        desk.rig.apply(new Restoration(100));
        desk.clock(200);
        desk.restart();
    }

    private void dismiss() {
        assertThat(desk.send(new GapDismissal(GapDismissal.RECOVERY, "kim", "all was sent again")))
                .isEqualTo(Outcome.SAVED);
    }

    private void stateTerms(String row) {
        assertThat(desk.send(Rows.of(RowKind.ACCOUNTS, row))).isIn(Outcome.SAVED, Outcome.DUPLICATE);
    }

    private void bookStatement(long cutOffS, boolean withCash) {
        desk.send(new CutOff("A", cutOffS * SECOND, withCash));
        long position = desk.rig.read("A").tag().position();
        assertThat(desk.send(new StatementAdjustment(
                        "A", cutOffS * SECOND, position, position, 0, true, List.of(), List.of(), "kim", "it agrees")))
                .isEqualTo(Outcome.SAVED);
    }

    private List<Reason.Cause> causes(String account) {
        return desk.causesAfterRestart(account);
    }
}
