package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;

/** A close that is corrected, and the options that it leaves just in the money. */
class ClosingPricesTest {
    @ParameterizedTest
    @CsvSource({"89.5, false", "99.5, false", "89.5, true"})
    void anotherPriceForTheSameTimeIsRefusedAndALaterTimeCorrectsIt(String corrected, boolean isExDividend) {
        PortfolioDesk market = new PortfolioDesk("X kind=stock price=90");
        market.tick("X=98.5");
        long closeS = market.nowS;
        if (isExDividend) {
            market.save(new Dividend("actions", 1, "X", price("1"), (closeS + 3600) * SECOND));
            market.waitHours(2);
        }
        assertThat(market.desk.refusal(new Tick("X", price(corrected), closeS * SECOND)))
                .contains("already has another price", "a later time");
        assertThat(market.desk.tick("X", "98.5", closeS)).isEqualTo(Outcome.DUPLICATE);
        assertThat(market.desk.tick("X", corrected, closeS + 1)).isEqualTo(Outcome.SAVED);
        assertThat(market.desk.listing("X").mark()).isEqualTo(price(corrected) - price(isExDividend ? "1" : "0"));
    }

    @ParameterizedTest
    @CsvSource({"89.5", "99.5"})
    void anotherPriceForTheLastTimeBeforeASplitIsRefusedToo(String corrected) {
        PortfolioDesk market = new PortfolioDesk("X kind=stock price=90");
        market.tick("X=98.5");
        long closeS = market.nowS;
        market.save(Split.inEffect("actions", 1, "X", 3, 2, ++market.nowS * SECOND));
        market.desk.tick("X", "66", closeS + 2);

        assertThat(market.desk.refusal(new Tick("X", price(corrected), closeS * SECOND)))
                .contains("another price");
        assertThat(market.desk.tick("X", "98.5", closeS)).isEqualTo(Outcome.DUPLICATE);
    }

    @ParameterizedTest
    @CsvSource({"89.5, DUPLICATE", "99.5, SAVED"})
    void versionThreeKeptTheHigherPrice(String corrected, Outcome outcome) {
        PortfolioDesk market = new PortfolioDesk(Version.V3, "2027-02-19", "X kind=stock price=90");
        market.tick("X=98.5");
        assertThat(market.desk.tick("X", corrected, market.nowS)).isEqualTo(outcome);
    }

    @ParameterizedTest
    @CsvSource({
        "V4, stock, 491, put, 0, true",
        "V4, stock, 499.99, put, 0, true",
        "V4, stock, 500.01, call, 0, true",
        "V4, stock, 499.995, put, 0, false",
        "V4, stock, 491, put, 9, false",
        "V4, stock, 491, call, 0, false",
        "V4, index, 499, put, 0, false",
        "V3, stock, 491, put, 0, false"
    })
    void anOptionThatLapsesACentInTheMoneyAwaitsItsDelivery(
            Version version, String kind, String close, String right, String settledAt, boolean isAwaited) {
        PortfolioDesk market = new PortfolioDesk(
                version,
                "2027-02-19",
                "X kind=%s price=%s".formatted(kind, close),
                "OPT kind=%s price=9 underlying=X strike=500 expiry=2027-02-19".formatted(right));
        String holder = market.open("rules", "OPT=-100");
        market.save(new Expiry("OPT", price(settledAt)));
        assertThat(market.margin(holder).reasons().stream().anyMatch(it -> it.cause() == Reason.Cause.AWAITED_DELIVERY))
                .isEqualTo(isAwaited);
    }
}
