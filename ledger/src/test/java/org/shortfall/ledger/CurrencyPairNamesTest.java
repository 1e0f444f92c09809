package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.model.Outcome.SAVED;

import java.math.BigDecimal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Account;
import org.shortfall.model.Alias;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Rates;
import org.shortfall.model.Reason;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** A currency is marked in dollars, so it can't have the name of a pair that is quoted in anything else. */
class CurrencyPairNamesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"USD/CAD", "USD.CAD", "USDCAD", "usd_cad", "USDCAD=X", "USDCAD Curncy", "CAD/JPY", "EURCAD"})
    void suchANameIsRefusedAsAnAliasASymbolOrADefinition(String pair) {
        Desk desk = open(Version.CURRENT);
        assertThat(desk.refusal(new Alias("CAD", pair))).contains("is not quoted in dollars");
        assertThat(desk.refusal(new SymbolChange("CAD", pair))).contains("is not quoted in dollars");
        assertThat(desk.refusal(instrument(pair, Kind.FX, "1.37"))).contains("is not quoted in dollars");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CAD/USD", "CADUSD", "LOONIE", "CAD.SPT"})
    void anyOtherNameIsTaken(String name) {
        assertThat(open(Version.CURRENT).send(new Alias("CAD", name))).isEqualTo(SAVED);
    }

    @Test
    void oneFromVersion7FlagsTheHoldersUntilItIsGivenToAnotherInstrument() {
        Desk desk = open(Version.V7);
        desk.send(new Alias("CAD", "USD/CAD"));
        desk.fill("A", "CAD", 100, "0.73", 100);
        assertThat(desk.causesAfterRestart("A")).isEmpty();

        desk.rig.apply(new Activation(Version.V8));
        assertThat(desk.causesAfterRestart("A")).containsExactly(Reason.Cause.MIXED_UNITS);
        assertThat(desk.send(instrument("CAD", Kind.FX, "0.74"))).isEqualTo(SAVED);

        desk.send(instrument("USDCAD-RATE", Kind.INDEX, "1.37"));
        assertThat(desk.send(new Alias("USDCAD-RATE", "USD/CAD", 100_000_000_001L)))
                .isEqualTo(SAVED);
        assertThat(desk.causesAfterRestart("A")).isEmpty();
    }

    private static Desk open(Version version) {
        Desk desk =
                new Desk(version, instrument("CAD", Kind.FX, "0.73"), new Account("A", Method.RULES, BigDecimal.ZERO));
        desk.clock(100);
        return desk;
    }

    private static Instrument instrument(String name, Kind kind, String price) {
        return new Instrument(name, kind, price(price), 1, null, 0, null, 0, Rates.DEFAULT, 0, "USD", "main");
    }
}
