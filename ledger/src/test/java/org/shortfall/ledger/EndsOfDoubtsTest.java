package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.AWAITED_DELIVERY;
import static org.shortfall.model.Reason.Cause.DISPUTED_ACTION;
import static org.shortfall.model.Reason.Cause.HALF_LOADED;
import static org.shortfall.model.Reason.Cause.NO_PURPOSE;
import static org.shortfall.model.Reason.Cause.UNBOOKED_OPENING;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.shortfall.ledger.backoffice.bookings.Suspense;
import org.shortfall.model.Account;
import org.shortfall.model.AccountChange;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CashMovement.Purpose;
import org.shortfall.model.CutOff;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.SourceGap;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Postings;

/** A doubt ends only by an answer that is later than its trouble, and is about it. It is now second 1,000. */
class EndsOfDoubtsTest {
    private static final long SECOND = Desk.SECOND;

    private Desk desk = newDesk(Version.CURRENT);

    private static Desk newDesk(Version version) {
        Desk desk = new Desk(version, stock("X", 60), Instrument.option("P", Kind.PUT, 10 * ONE, "X", 70 * ONE));
        desk.clock(1000);
        desk.rig.apply(
                CutOff.ofOpening("A", SECOND),
                account("A", 1000),
                new OpeningPosition("A", "", "X", 100),
                new OpeningPosition("A", "", "P", -100));
        return desk;
    }

    /** Troubles of account A that can come again, each time under the same identity. */
    enum Trouble {
        GAP,
        WITHDRAWAL,
        FILL,
        ASSIGNMENT,
        STATEMENT,
        REFUSED_DIVIDEND,
        SPECIAL_DIVIDEND;

        Input at(long second) {
            long timeNs = second * SECOND;
            return switch (this) {
                case GAP -> new SourceGap("venue", "lost", "a message was lost");
                case WITHDRAWAL ->
                    new CashMovement("daily", 1, "A", BigDecimal.valueOf(-50), "USD", timeNs, Purpose.WITHDRAWAL);
                case FILL -> new Fill("daily", 1, "A", "", "X", 5, 60 * ONE, timeNs);
                case ASSIGNMENT -> Delivery.assignment("daily", 1, "A", "", "P", Quantity.of(second), 2 * SECOND);
                case STATEMENT -> new CutOff("A", timeNs - 900 * SECOND, true);
                case REFUSED_DIVIDEND -> new Dividend("d", second, "X", -ONE, timeNs);
                case SPECIAL_DIVIDEND ->
                    new Dividend("d", second, "X", (second - 990) * ONE / 100, timeNs)
                            .asSpecial()
                            .payableAt(timeNs);
            };
        }

        Input answer(long position, long second) {
            return switch (this) {
                case REFUSED_DIVIDEND -> new PriceConfirmation("X", "ann", "it was false", second * SECOND);
                case SPECIAL_DIVIDEND -> new PriceConfirmation("P", "ann", "its terms stand", second * SECOND);
                default -> new Dismissal("A", position, "ann", "it is put right");
            };
        }
    }

    @ParameterizedTest
    @EnumSource
    void anAnswerToOneTroubleNeverEndsTheNext(Trouble trouble) {
        desk.send(new CashMovement("daily", 1, "A", BigDecimal.ONE, "USD", 2 * SECOND, Purpose.DEPOSIT));
        Random random = new Random(7);
        List<Input> onTheirWay = new ArrayList<>();
        for (long second = 1010; second < 1100; second += 10) {
            desk.clock(second);
            desk.send(trouble.at(second));
            Input answer = trouble.answer(position(), second + 1);
            onTheirWay.forEach(desk::send);
            onTheirWay.clear();
            assertThat(causes("A")).as("at %d", second).isNotEmpty();
            if (random.nextBoolean()) {
                onTheirWay.add(answer);
            } else {
                desk.clock(second + 1);
                desk.send(answer);
                assertThat(causes("A")).as("once answered at %d", second).isEmpty();
            }
        }
    }

    @Test
    void aConfirmationFromBeforeALapseClosesNoPosition() {
        desk.send(new Expiry("P", 0));
        desk.send(new PriceConfirmation("P", "ann", "the quote is right", 999 * SECOND));
        assertThat(causes("A")).containsExactly(AWAITED_DELIVERY);
        assertThat(desk.quantity("A", "P")).isEqualTo(-100);
    }

    @Test
    void aDoubtOfVersion6CountsFromTheUpgrade() {
        desk = newDesk(Version.V6);
        desk.send(Trouble.REFUSED_DIVIDEND.at(500));
        desk.restart();
        desk.rig.apply(new Activation(Version.V7));
        desk.send(Trouble.REFUSED_DIVIDEND.answer(0, 999));
        assertThat(causes("A")).containsExactly(DISPUTED_ACTION);
        desk.clock(1001);
        desk.send(Trouble.REFUSED_DIVIDEND.answer(0, 1001));
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aStatementFlagsFromItsCutOffUntilItsLastAdjustment() {
        desk.send(new CutOff("A", 500 * SECOND, true));
        assertThat(causes("A")).containsExactly(HALF_LOADED);
        agree("A");
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aPositionThatConflictsWithAFillOutlastsTheEndOfItsOpening() {
        desk.send(new Account("B", Method.RULES, BigDecimal.TEN));
        desk.fill("B", "X", 10, "60", 1001);
        assertThat(desk.send(new OpeningPosition("B", "", "X", -5000))).isEqualTo(CONFLICT);
        desk.send(LoadNotice.endOfOpening("B"));
        assertThat(causes("B")).containsExactly(UNBOOKED_OPENING);
        agree("B");
        assertThat(causes("B")).isEmpty();
    }

    @Test
    void soDoesCashThatConflicts() {
        desk.send(new Account("B", Method.RULES, BigDecimal.ZERO));
        assertThat(desk.send(new AccountChange("B", null, BigDecimal.valueOf(-70_000))))
                .isEqualTo(CONFLICT);
        desk.rig.apply(new AccountChange("B", null, BigDecimal.ZERO), LoadNotice.endOfOpening("B"));
        assertThat(causes("B")).containsExactly(HALF_LOADED);
        agree("B", false);
        assertThat(causes("B")).as("after a statement of positions only").containsExactly(HALF_LOADED);
        agree("B");
        assertThat(causes("B")).isEmpty();
    }

    @Test
    void aRefusedRowFlagsUntilItIsBooked() {
        desk.send(new Account("B", Method.RULES, BigDecimal.TEN));
        assertThat(desk.send(new OpeningPosition("B", "", "P", Quantity.of(1), ONE)))
                .isEqualTo(REFUSED);
        desk.rig.apply(new OpeningPosition("B", "", "X", 1), LoadNotice.endOfOpening("B"));
        assertThat(causes("B")).containsExactly(HALF_LOADED);
        desk.send(new OpeningPosition("B", "", "P", 1));
        assertThat(causes("B")).isEmpty();
    }

    @Test
    void cashThatMayBeNewGivesItsPurposeToNoOtherMovement() {
        desk.send(new Dividend("d", 1, "X", ONE, 100 * SECOND).asRegular().payableAt(200 * SECOND));
        desk.send(new CashMovement("bank", 7, "A", BigDecimal.valueOf(100), "USD", 200 * SECOND));
        desk.send(new CashMovement("bank", 7, "A", BigDecimal.valueOf(100), "USD", 900 * SECOND, Purpose.DEPOSIT));
        desk.send(new Dismissal("A", position(), "ann", "it is booked under a new number"));
        assertThat(causes("A")).containsExactly(NO_PURPOSE);
    }

    /** The cases share one flood, which takes seconds. */
    @Test
    void whatFindsSuspenseFullFlagsUntilItIsBookedOnce() {
        desk.rig.apply(account("B", 0), account("C", 0));
        for (int first = 0; first < Suspense.LIMIT; first += 5000) {
            Postings batch = new Postings(Postings.Type.FILLS, 5000);
            int name = batch.addLiteral("v");
            IntStream.range(first, first + 5000)
                    .forEach(sequence -> batch.addFill(name, 100 + sequence, name, name, name, 1, ONE, 0));
            desk.rig.apply(batch);
        }
        long nowNs = 1001 * SECOND;
        Postings awaited = Inputs.fills(List.of(new Fill("v", 1, "B", "", "NEW", 5, ONE, nowNs)));
        Input cash = new CashMovement("v", 2, "B", BigDecimal.TEN, "EUR", nowNs);
        Input exercise = Delivery.exercise("v", 3, "B", "", "CALL", Quantity.of(1), nowNs);
        Input dismissed = new Fill("v", 4, "C", "", "NEW", 5, ONE, nowNs);
        desk.rig.apply(awaited);
        assertThat(desk.rig.apply(cash, exercise, dismissed).outcomes()).containsOnly(REFUSED);
        desk.send(new Dismissal("C", position(), "ann", "it is booked by hand"));
        desk.rig.apply(stock("NEW", 1), Inputs.currency("EUR", 1), cash);
        desk.rig.apply(awaited);

        assertSoftly(softly -> {
            softly.assertThat(desk.rig.margin("B").reasons())
                    .extracting(Reason::input)
                    .containsExactly("number 3 of source v");
            softly.assertThat(desk.send(dismissed)).isEqualTo(CONFLICT);
            softly.assertThat(desk.send(Delivery.assignment("v", 5, "A", "", "P", Quantity.of(1), nowNs)))
                    .isEqualTo(SAVED);
        });
    }

    private void agree(String account) {
        agree(account, true);
    }

    private void agree(String account, boolean withCash) {
        desk.send(new CutOff(account, 500 * SECOND, withCash));
        assertThat(desk.send(new StatementAdjustment(
                        account,
                        500 * SECOND,
                        position(),
                        position(),
                        0,
                        true,
                        List.of(),
                        List.of(),
                        "ann",
                        "it agrees")))
                .isEqualTo(SAVED);
    }

    private long position() {
        return desk.rig.ledger.applied().position();
    }

    private List<Reason.Cause> causes(String account) {
        return desk.causesAfterRestart(account);
    }
}
