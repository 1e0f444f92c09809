package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.DUPLICATE;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Split;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** What an option delivers after a split, and the least that it is valued at. */
class OptionValueTest {
    private static final Instrument PUT = Instrument.option("PUT", Kind.PUT, price("2.10"), "BAY", 5 * ONE);

    private Desk desk = desk(Version.CURRENT);

    private static Desk desk(Version version) {
        return new Desk(version, stock("BAY", 3), PUT, account("A", 25_000), new OpeningPosition("A", "", "PUT", -100));
    }

    private void assertMargin(String equity, String requirement) {
        assertThat(desk.equity("A")).isEqualByComparingTo(equity);
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo(requirement);
    }

    @ParameterizedTest
    @CsvSource({"1, 10, 10, 30", "3, 2, 150, 2", "1, 3, 33.33333333, 9", "1, 200, 0.5, 600"})
    void afterASplitThatIsNotWholeTheMarketsNextQuoteIsRight(long shares, long old, String deliverable, String mark) {
        assertMargin("4000", "6000");
        desk.send(Split.inEffect("actions", 1, "BAY", shares, old, 50 * SECOND));
        assertMargin("4000", "6000");
        desk.restart();

        desk.tick("BAY", mark, 51);
        desk.tick("PUT", "2.10", 51);

        assertMargin("4000", "6000");
        assertThat(desk.listing("PUT").terms().deliverable()).isEqualTo(Multiplier.parse(deliverable));
        assertThat(desk.send(PUT)).isEqualTo(DUPLICATE);
    }

    @Test
    void theChargeAndTheFloorFollowWhatIsDelivered() {
        desk.send(Split.inEffect("actions", 1, "BAY", 1, 10, 50 * SECOND));
        desk.tick("BAY", "55", 51);
        // Ten shares at 55 are 5.50 a unit: 20% of that, less 0.50 out of the money.
        assertMargin("4000", "6000");
        desk.tick("BAY", "52", 52);
        assertMargin("4000", "8400");
        desk.tick("BAY", "10", 53);
        // 5 - 1 - 2% of 1, and a tenth of the strike.
        assertMargin("-14800", "5000");

        desk.send(Split.inEffect("actions", 2, "BAY", 2, 1, 60 * SECOND));
        assertThat(desk.quantity("A", "PUT")).isEqualTo(-200);
        assertMargin("-14800", "5000");
    }

    @Test
    void aLaggingMarkCountsUntilTheActivationOrUnderAnOverride() {
        desk = desk(Version.V1);
        desk.tick("BAY", "2", 1);
        assertMargin("4000", "5000");

        desk.rig.apply(new Activation(Version.V2));
        assertMargin("-4600", "5000");
        desk.restart();
        assertMargin("-4600", "5000");

        desk.send(new PriceOverride("PUT", price("2.50"), "ann", "European, two years to run", SECOND));
        assertMargin("0", "5000");
        desk.send(new PriceRelease("PUT", "ann", "quoted again"));
        desk.tick("PUT", "2.97", 2);
        assertMargin("-4700", "5000");
        desk.tick("BAY", "1.985", 3);
        assertMargin("-4753", "5000");
    }

    @Test
    void anOptionThatVersionOneAdjustedKeepsItsTerms() {
        desk = desk(Version.V1);
        desk.send(Split.inEffect("actions", 1, "BAY", 1, 10, 50 * SECOND));
        desk.rig.apply(new Activation(Version.V2));
        desk.restart();

        assertThat(desk.send(PUT)).isEqualTo(DUPLICATE);
        assertThat(desk.listing("PUT").terms().multiplier()).isEqualTo(Multiplier.of(10));
        assertThat(desk.listing("PUT").mark()).isEqualTo(21 * ONE);
        assertMargin("4000", "6000");
    }

    @ParameterizedTest
    @CsvSource({"rules, -100, 25, 3, -45000, -30000", "portfolio, 100, 60, 15.5, 388000, 155000"})
    void anOptionOnAnIndexHasNoFloorFromVersionThree(
            String method, int contracts, int level, String mark, String floored, String marked) {
        PortfolioDesk market = new PortfolioDesk(
                Version.V2,
                "2027-01-05",
                "VOL kind=index price=" + level,
                "C20 kind=call underlying=VOL strike=20 expiry=2027-03-17 price=" + mark);
        String account = market.open(method, "C20=" + contracts);
        assertThat(market.margin(account).equity()).isEqualByComparingTo(floored);

        market.desk.rig.apply(new Activation(Version.V3));
        assertThat(market.margin(account).equity()).isEqualByComparingTo(marked);
        market.desk.restart();
        market.tick("VOL=" + (level + 5));
        assertThat(market.margin(account).equity()).isEqualByComparingTo(marked);
    }
}
