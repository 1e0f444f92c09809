package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.epoch;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.ActionList;
import org.shortfall.model.Expiry;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Quantity;
import org.shortfall.model.Split;
import org.shortfall.protocol.Records;

class ExpiryAndOverrideTest {
    private static final Instrument OIL = Instrument.future("OIL", 10 * ONE, 1000, 7500 * ONE);
    private static final PriceOverride AT_90 = new PriceOverride("ACME", 90 * ONE, "ann", "bad print", 10 * SECOND);
    private static final PriceRelease RELEASE = new PriceRelease("ACME", "bob", "feed is back");

    private static final OpeningPosition ONE_OIL = new OpeningPosition("A", "", "OIL", Quantity.of(1), price("10"));

    private final Desk desk = new Desk(
            stock("ACME", 100),
            Instrument.option("CALL", Kind.CALL, 6 * ONE, "ACME", 120 * ONE),
            OIL,
            account("A", 10_000),
            account("B", 0));

    @Test
    void anExpiryClosesEveryBookIntoCashAndFreesTheAccountFromTheFeed() {
        desk.fill("A", "OIL", 1, "10", 1);
        desk.rig.apply(new OpeningPosition("B", "one", "CALL", 5), new OpeningPosition("B", "two", "CALL", -7));
        assertThat(desk.rig.read("A").feeds()).isNotZero();
        desk.tick("OIL", "-35", 2);
        desk.tick("ACME", "121.5", 2);

        desk.rig.apply(new Expiry("OIL", price("-37.63")), new Expiry("CALL", price("1.5")));

        assertThat(desk.cash("A")).isEqualByComparingTo("-37630");
        assertThat(desk.cash("B")).isEqualByComparingTo("-300");
        for (String account : List.of("A", "B")) {
            assertThat(desk.rig.margin(account).requirement()).isZero();
            assertThat(desk.rig.read(account).feeds()).isZero();
        }
    }

    @Test
    void whatComesAfterAnExpiryIsSettledAtOnce() {
        desk.fill("LATE", "OIL", -1, "13", 1);
        desk.send(new Expiry("OIL", 12 * ONE));
        desk.restart();

        desk.tick("OIL", "99", 5);
        desk.fill("B", "OIL", 2, "11", 2);
        desk.rig.apply(account("LATE", 0), OIL, ONE_OIL);

        assertThat(desk.send(ONE_OIL)).isEqualTo(DUPLICATE);
        assertThat(desk.cash("A")).isEqualByComparingTo("12000");
        assertThat(desk.cash("B")).isEqualByComparingTo("2000");
        assertThat(desk.cash("LATE")).isEqualByComparingTo("1000");
        assertThat(desk.quantity("B", "OIL")).isZero();
        assertThat(desk.send(new Expiry("OIL", 12 * ONE))).isEqualTo(DUPLICATE);
        assertThat(desk.send(new Expiry("OIL", 13 * ONE))).isEqualTo(CONFLICT);
    }

    @Test
    void aFillFromBeforeASplitIsConvertedAndThenSettled() {
        desk.send(Split.inEffect("actions", 1, "ACME", 3, 2, 50 * SECOND));
        desk.send(new PriceConfirmation("CALL", "ann", "not adjusted", 51 * SECOND));
        desk.tick("ACME", "83.33", 51);
        desk.send(new Expiry("CALL", 5 * ONE));

        desk.fill("B", "CALL", 2, "6", 40);

        // The option's prices are for 100 units before the split and after it.
        assertThat(desk.cash("B")).isEqualByComparingTo("-200");
        assertThat(desk.quantity("B", "CALL")).isZero();
    }

    @Test
    void whatCannotExpireOrBeOverriddenIsRefusedByName() {
        desk.send(new Expiry("OIL", 9 * ONE));

        desk.send(Inputs.currency("CHF", 1));
        assertThat(desk.refusal(new Expiry("CHF", 1))).contains("CHF is a currency");
        assertThat(desk.refusal(new Expiry("CALL", -ONE))).contains("negative");
        assertThat(desk.refusal(new Expiry("NONE", ONE))).contains("NONE is not defined");
        assertThat(desk.refusal(new PriceOverride("ACME", -ONE, "ann", "why", 1)))
                .contains("negative");
        assertThat(desk.refusal(new PriceOverride("OIL", ONE, "ann", "why", 1))).contains("OIL has expired");
    }

    @Test
    void anOverrideHoldsAgainstTicksAndTermsUntilItIsReleased() {
        desk.rig.apply(ONE_OIL, new OpeningPosition("B", "", "ACME", 10));
        assertThat(desk.send(AT_90)).isEqualTo(SAVED);
        desk.send(stock("ACME", 101));
        desk.tick("ACME", "1", 11);
        desk.restart();
        desk.rig.apply(epoch(0, 95, 12 * SECOND));

        assertThat(desk.send(AT_90)).isEqualTo(DUPLICATE);
        assertThat(desk.equity("B")).isEqualByComparingTo("900");
        assertThat(desk.rig.margin("B").overridden()).isTrue();
        assertThat(desk.rig.margin("A").overridden()).isFalse();
        assertThat(desk.rig.<ActionList>await(desk.rig.ledger::actions).overrides())
                .containsExactly(new ActionList.Standing(AT_90, 90 * ONE, 95 * ONE));

        assertThat(desk.send(RELEASE)).isEqualTo(SAVED);
        assertThat(desk.equity("B")).isEqualByComparingTo("950");
        assertThat(desk.rig.margin("B").overridden()).isFalse();
        assertThat(desk.send(RELEASE)).isEqualTo(DUPLICATE);
    }

    @Test
    void aShortOptionShowsTheOverrideOfItsUnderlying() {
        desk.rig.apply(new OpeningPosition("B", "", "CALL", -1), AT_90);

        assertThat(desk.rig.margin("B").overridden()).isTrue();
        assertThat(desk.rig.margin("B").requirement()).isEqualByComparingTo("900");
    }

    @Test
    void aDelayedCopyDoesNotBringAnOverrideBack() {
        Records request = new Records(7, List.of(AT_90));
        desk.rig.apply(request);
        desk.send(RELEASE);

        assertThat(desk.rig.apply(request).outcomes()).containsExactly(DUPLICATE);
        assertThat(desk.listing("ACME").overridden()).isFalse();
    }

    @Test
    void aSplitConvertsTheOverrideAndPaysFractionsAtIt() {
        desk.rig.apply(new OpeningPosition("B", "", "ACME", 11), AT_90);
        desk.tick("ACME", "3000", 20);

        desk.send(Split.inEffect("actions", 1, "ACME", 3, 2, 50 * SECOND));
        assertThat(desk.listing("ACME").mark()).isEqualTo(60 * ONE);
        assertThat(desk.equity("B")).isEqualByComparingTo("990");

        desk.send(RELEASE);
        assertThat(desk.listing("ACME").mark()).isEqualTo(2000 * ONE);
        assertThat(desk.cash("B")).isEqualByComparingTo("30");
    }
}
