package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.cash;
import static org.shortfall.ledger.Inputs.currency;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.fills;
import static org.shortfall.ledger.Inputs.instrument;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.SAVED;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.backoffice.bookings.Suspended;
import org.shortfall.ledger.backoffice.bookings.Suspense;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Rates;
import org.shortfall.protocol.Postings;

class SuspenseTest {
    private final Rig rig = new Rig(2, 1);

    @Test
    void aFillWaitsForItsAccountAndThenItsInstrument() {
        Fill fill = fill(1, "A", "ACME", 10, 9);
        assertThat(rig.apply(fills(List.of(fill))).outcomes()).containsExactly(SAVED);
        assertThat(rig.suspense()).containsExactly(new Suspended(1, fill, "account A"));
        assertThat(rig.margin("A").incomplete()).isTrue();
        assertThat(rig.read("B")).isNull();

        rig.apply(account("A", 100));
        assertThat(rig.suspense()).containsExactly(new Suspended(1, fill, "instrument ACME"));
        assertThat(rig.margin("A").incomplete()).isTrue();

        rig.apply(stock("ACME", 10));
        assertThat(rig.suspense()).isEmpty();
        assertThat(rig.margin("A").incomplete()).isFalse();
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("110");
    }

    @Test
    void instrumentsMayComeInAnyOrder() {
        rig.apply(
                account("A", 0),
                new OpeningPosition("A", "", "CALL", 1),
                Instrument.option("CALL", Kind.CALL, 2 * ONE, "SAP", 10 * ONE),
                Instrument.option("CALL", Kind.CALL, 3 * ONE, "SAP", 10 * ONE),
                instrument("SAP", Kind.STOCK, 10, Rates.DEFAULT, "EUR", "main"),
                cash(1, "A", 7, "EUR"));
        assertThat(rig.suspense())
                .map(Suspended::waitsFor)
                .containsExactly("instrument CALL", "instrument SAP", "instrument EUR", "instrument EUR");

        rig.apply(currency("EUR", 2));

        assertThat(rig.suspense()).isEmpty();
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("314");
    }

    @Test
    void laterTermsReplaceThoseThatStillWait() {
        rig.apply(instrument("SAP", Kind.STOCK, 10, Rates.DEFAULT, "TYPO", "main"), stock("SAP", 11));
        rig.apply(currency("TYPO", 1));

        assertThat(rig.ledger.terms(rig.ledger.names().instruments().id("SAP"))).isEqualTo(stock("SAP", 11));
    }

    @Test
    void aSavedNegativePriceWaitsUntilItsInstrumentIsAFuture() {
        rig.apply(account("A", 0), fill(1, "A", "OIL", 1, -37), stock("OIL", 10));
        assertThat(rig.suspense()).map(Suspended::waitsFor).containsExactly("other terms for instrument OIL");
        assertThat(rig.margin("A").incomplete()).isTrue();

        rig.apply(Instrument.future("OIL", 10 * ONE, 1, 0));

        assertThat(rig.margin("A").equity()).isEqualByComparingTo("47");
    }

    @Test
    void pastTheLimitAFillIsRefusedAndCanBeSentAgain() {
        rig.apply(fill(Suspense.LIMIT + 1, "A", "ACME", 1, 9), account("A", 0));
        int rows = 5000;
        for (int first = 0; first < Suspense.LIMIT; first += rows) {
            Postings batch = new Postings(Postings.Type.FILLS, rows);
            IntStream.range(first, first + rows)
                    .forEach(sequence -> batch.addFill(0, sequence, 0, 0, 0, 1, 9 * ONE, 0));
            rig.ledger.apply(Rig.bytes(batch));
        }
        Fill last = fill(Suspense.LIMIT - 1, "A", "ACME", 1, 9);
        assertThat(rig.apply(last).reasons().get(0)).contains("limit of 1000000");

        assertThat(rig.apply(stock("ACME", 10), last).outcomes()).containsExactly(SAVED, SAVED);

        assertThat(rig.margin("A").equity()).isEqualByComparingTo("1000001");
    }

    @Test
    void aSourceThatFillsSuspenseLeavesRoomForTheOthers() {
        rig.apply(fill(Suspense.LIMIT + 1, "A", "ACME", 1, 9), account("A", 0));
        int rows = 5000;
        for (int first = 0; first < Suspense.LIMIT; first += rows) {
            Postings batch = new Postings(Postings.Type.FILLS, rows);
            IntStream.range(first, first + rows)
                    .forEach(sequence -> batch.addFill(0, sequence, 0, 0, 0, 1, 9 * ONE, 0));
            rig.ledger.apply(Rig.bytes(batch));
        }
        List<Fill> others = IntStream.rangeClosed(0, Suspense.SHARE)
                .mapToObj(sequence -> new Fill("other", sequence, "B", "", "ACME", 1, ONE, 0))
                .toList();

        for (int first = 0; first < Suspense.SHARE; first += rows) {
            assertThat(rig.apply(Inputs.fills(others.subList(first, first + rows)))
                            .outcomes())
                    .containsOnly(SAVED);
        }
        assertThat(rig.apply(others.getLast()).outcomes()).containsExactly(Outcome.REFUSED);
    }
}
