package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.cash;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.fills;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.ledger.backoffice.bookings.Suspended;
import org.shortfall.ledger.identity.Identities;
import org.shortfall.ledger.identity.OriginalBlock;
import org.shortfall.ledger.identity.PlainIndex;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Split;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Original;

/** Repeats and busts of fills that have left the ledger's memory. */
class ComparisonTest {
    private static final Fill FILL = fill(1, "A", "ACME", 100, 49);

    private final PlainIndex index = new PlainIndex();
    private Rig rig;
    private boolean indexIsLost;

    private void start(Version version, Input... inputs) {
        rig = new Rig(2, 1, version);
        rig.ledger.passOriginalsTo(index);
        rig.apply(stock("ACME", 50), account("A", 0), account("B", 0), account("PAD", 0));
        assertThat(rig.apply(inputs).outcomes()).containsOnly(SAVED);
    }

    private void pad(String source, int count, int step) {
        for (long first = 0; first < count; first += 1024) {
            rig.apply(fills(LongStream.range(first, first + 1024)
                    .mapToObj(n -> new Fill(source, step * n, "PAD", "", "ACME", 0, 50 * ONE, 0))
                    .toList()));
        }
    }

    private void age() {
        pad("other", Identities.IN_MEMORY + OriginalBlock.ROWS, 1);
        rig = Rig.restored(rig.snapshot().chunks, 3, 2);
        rig.ledger.passOriginalsTo(index);
    }

    /** As a node does it. */
    private Applied send(Input... inputs) {
        Inquiry inquiry = new Inquiry(rig.apply(inputs));
        List<Original> found = inquiry.lookups().stream()
                .map(lookup -> indexIsLost ? Original.Missing.UNKNOWN : index.find(lookup))
                .toList();
        return inquiry.compare(found)
                .map(rig::apply)
                .map(second -> rig.<Applied>await(done -> inquiry.receipt(second, rig.ledger, done)))
                .orElseGet(inquiry::receipt);
    }

    private static FillBust bust(long sequence, Fill fill) {
        return new FillBust("desk", sequence, fill);
    }

    @Test
    void aCopyThatIsDatedAnewIsAConflictWithAReason() {
        start(Version.CURRENT, new Fill("venue", 1, "A", "", "ACME", 1, ONE, Desk.SECOND));
        age();
        Applied receipt = send(new Fill("venue", 1, "A", "", "ACME", 1, ONE, 600 * Desk.SECOND));
        assertThat(receipt.outcomes()).containsExactly(CONFLICT);
        assertThat(receipt.reasons().get(0)).startsWith(Outcome.POSSIBLE_COPY).contains("another time");
        assertThat(rig.margin("A").reasons()).map(Reason::cause).contains(Reason.Cause.UNCHECKED_REPEAT);
    }

    @Test
    void aTrueRepeatIsADuplicateAndTakesNoSecondPosition() {
        CashMovement wire = new CashMovement("venue", 2, "A", BigDecimal.TEN, "USD", 1);
        start(Version.CURRENT, FILL, wire);
        age();
        long before = rig.ledger.applied().position();
        Applied receipt = send(FILL, wire);
        assertThat(receipt.outcomes()).containsExactly(DUPLICATE, DUPLICATE);
        assertThat(receipt.reasons()).isEmpty();
        assertThat(receipt.tag().position()).isEqualTo(before + 2);
        assertThat(rig.margin("A").incomplete()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherContentIsAConflictHoweverOldTheOriginal(boolean isOld) {
        start(Version.CURRENT, FILL, cash(2, "A", 5, "USD"), new SettledRange("venue", 0, 100));
        if (isOld) {
            age();
        }
        Fill fraction = new Fill("venue", 1, "A", "", "ACME", Quantity.parse("quantity", "100.000001"), 49 * ONE, 0);
        Fill settledElsewhere = fill(50, "B", "ACME", 7, 49);
        Applied receipt = send(
                fill(1, "A", "ACME", 99, 49),
                fraction,
                FILL,
                cash(2, "A", 6, "USD"),
                fill(2, "A", "ACME", 1, 5),
                new FillBust("venue", 51, FILL),
                settledElsewhere);
        assertThat(receipt.outcomes())
                .containsExactly(CONFLICT, CONFLICT, DUPLICATE, CONFLICT, CONFLICT, CONFLICT, CONFLICT);
        assertThat(receipt.reasons()).isEmpty();
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("105");
        assertThat(rig.margin("B").equity()).isZero();
        assertThat(rig.margin("A").reasons()).hasSize(5).allMatch(reason -> reason.cause() == Reason.Cause.CONFLICT);
        assertThat(rig.margin("B").reasons())
                .containsExactly(Reason.of(Reason.Cause.CONFLICT)
                        .withInput("number 50 of source venue")
                        .withInstrument("ACME")
                        .withDetail("7 at 49"));

        send(new Dismissal("B", rig.ledger.applied().position(), "ann", "the venue sent it twice"));
        assertThat(send(settledElsewhere).outcomes()).containsExactly(CONFLICT);
        assertThat(rig.margin("B").incomplete()).isFalse();
        send(fill(50, "B", "ACME", 8, 49));
        assertThat(rig.margin("B").incomplete()).isTrue();
    }

    @Test
    void onlyARightBustOrCorrectionOfAnOldFillIsBookedAndItsAnswerShowsIt() {
        Fill second = fill(2, "A", "ACME", 10, 40);
        start(Version.CURRENT, FILL, second, new SettledRange("venue", 0, 100));
        age();
        Applied wrong = send(
                bust(1, fill(1, "A", "ACME", 1000, 49)),
                bust(2, fill(1, "B", "ACME", 100, 49)),
                bust(3, fill(50, "B", "ACME", 1, 49)));
        assertThat(wrong.outcomes()).containsExactly(REFUSED, REFUSED, REFUSED);
        assertThat(wrong.reasons().get(0)).contains("number 1 of source venue was saved with another");
        assertThat(wrong.reasons().get(2)).isEqualTo("number 50 of source venue was not saved for account B");
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("200");

        Applied right = send(bust(1, FILL), bust(1, FILL), new FillCorrection("desk", 2, second, 10, 47 * ONE));
        assertThat(right.outcomes()).containsExactly(SAVED, DUPLICATE, SAVED);
        assertThat(right.reasons()).isEmpty();
        assertThat(right.answers().getFirst().margin().equity()).isEqualByComparingTo("30");
        assertThat(rig.margin("B").equity()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBustUndoesItsFillOnTheFillsOwnSideOfASplit(boolean isOld) {
        start(Version.CURRENT, new Fill("venue", 1, "A", "", "ACME", 100, 49 * ONE, 10 * Desk.SECOND));
        rig.apply(new Split("actions", 1, "ACME", 2, 1, 50 * Desk.SECOND, 0));
        rig.apply(SplitOrderTest.clock(60 * Desk.SECOND));
        if (isOld) {
            age();
        }
        assertThat(send(bust(1, new Fill("venue", 1, "A", "", "ACME", 100, 49 * ONE, 60 * Desk.SECOND)))
                        .outcomes())
                .containsExactly(SAVED);
        assertThat(rig.margin("A").equity()).isZero();
        assertThat(rig.margin("A").requirement()).isZero();
    }

    @Test
    void withNoOriginalANewFillUnderAnOldNumberIsNoDuplicate() {
        start(Version.CURRENT, FILL);
        age();
        indexIsLost = true;

        assertThat(send(fill(1, "A", "ACME", 99, 49)).outcomes()).containsExactly(CONFLICT);
        assertThat(rig.margin("A").incomplete()).isTrue();
    }

    @Test
    void withNoOriginalTheReplySaysSoAndNoBustIsBooked() {
        start(Version.V7, FILL);
        age();
        indexIsLost = true;
        Applied receipt = send(fill(1, "A", "ACME", 99, 49), bust(1, FILL));
        assertThat(receipt.outcomes()).containsExactly(DUPLICATE, REFUSED);
        assertThat(receipt.reasons().values()).hasSize(2).allMatch(reason -> reason.contains("could not compare"));
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("100");
        assertThat(rig.margin("A").reasons())
                .map(Reason::cause)
                .containsExactlyInAnyOrder(Reason.Cause.UNCHECKED_REPEAT, Reason.Cause.UNCHECKED_BUST);

        indexIsLost = false;
        assertThat(send(bust(1, FILL)).outcomes()).containsExactly(SAVED);
        assertThat(rig.margin("A").equity()).isZero();
        assertThat(rig.margin("A").reasons()).map(Reason::cause).containsExactly(Reason.Cause.UNCHECKED_REPEAT);
    }

    @Test
    void versionTwoFlagsNoRepeatThatItCouldNotCompare() {
        start(Version.V2, FILL);
        age();
        indexIsLost = true;
        assertThat(send(fill(1, "A", "ACME", 99, 49)).outcomes()).containsExactly(DUPLICATE);
        assertThat(rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void anUpgradeKeepsTheFirstVersionsFingerprintsAndKnowsWhatThatForgot() {
        start(Version.V1, FILL);
        pad("scattered", 32_768, 64);
        Fill kept = fill(100, "A", "ACME", 10, 40);
        rig.apply(kept, new SettledRange("venue", 0, 1000));
        rig.apply(new Activation(Version.V2));
        age();
        Applied receipt =
                send(FILL, bust(1, FILL), fill(100, "A", "ACME", 11, 40), fill(500, "B", "ACME", 1, 1), bust(2, kept));
        assertThat(receipt.outcomes()).containsExactly(DUPLICATE, REFUSED, CONFLICT, CONFLICT, SAVED);
        assertThat(receipt.reasons()).containsOnlyKeys(0, 1);
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("100");
    }

    @Test
    void aClosedSourceLeavesItsWaitingBustsInSight() {
        start(Version.CURRENT, bust(1, FILL), new CloseSource("venue"), new CloseSource("desk"));
        rig = Rig.restored(rig.snapshot().chunks, 1, 1);
        assertThat(rig.suspense()).map(Suspended::input).containsExactly(bust(1, FILL));
        assertThat(rig.margin("A").incomplete()).isTrue();
    }
}
