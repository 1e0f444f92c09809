package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;

import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.model.Alias;
import org.shortfall.model.Expiry;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** Terms, vectors and ticks that contradict what the shard knows of the instrument or of its name. */
class ConsistentTermsTest {
    private static final String SYMBOL = "X270319C00105000";

    private final PortfolioDesk market = new PortfolioDesk(
            "X kind=stock price=100", "PUT kind=put underlying=X strike=100 expiry=2027-04-20 price=3");
    private final FeedDesk feed = new FeedDesk(market);

    @ParameterizedTest
    @CsvSource({
        "kind=put strike=105 expiry=2027-03-19",
        "kind=call strike=1050 expiry=2027-03-19",
        "kind=call strike=105 expiry=2029-03-19",
        "kind=call strike=105 expiry=2027-03-26",
        "kind=stock"
    })
    void termsThatAnOsiSymbolContradictsAreRefused(String wrong) {
        String row = " price=1 underlying=X " + wrong;
        assertThat(market.desk.refusal(Rows.terms(SYMBOL + row))).contains("symbol of a call of 2027-03-19 at 105");

        market.define("OTHER" + row);
        assertThat(market.desk.refusal(new Alias("OTHER", SYMBOL))).contains("symbol of a call");
        assertThat(market.desk.refusal(new SymbolChange("OTHER", SYMBOL))).contains("symbol of a call");

        market.define(SYMBOL + " price=1 underlying=X kind=call strike=105");
        assertThat(market.desk.refusal(Rows.terms(SYMBOL + row))).contains("symbol of a call");
    }

    @Test
    void anOsiSymbolGivesTheExpiryWhichAClosureMayMove() {
        market.define(SYMBOL + " price=1 underlying=X kind=call strike=105");
        assertThat(market.desk.listing(SYMBOL).terms().expiryDay())
                .isEqualTo(LocalDate.parse("2027-03-19").toEpochDay());
        market.define(SYMBOL + " expiry=2027-03-22");
    }

    @Test
    void suchTermsFromVersionFourAreDoubtedUntilTheyAreMended() {
        PortfolioDesk old = new PortfolioDesk(
                Version.V4,
                "2027-02-19",
                "X kind=stock price=100",
                SYMBOL + " kind=call price=1 underlying=X strike=1050");
        String seller = old.open("rules", SYMBOL + "=-10");
        old.desk.rig.apply(new Activation(Version.V5));
        old.desk.restart();
        assertThat(new FeedDesk(old).doubts(seller)).containsExactly(Reason.Cause.UNADJUSTED_OPTION);

        old.define(SYMBOL + " strike=105");
        assertThat(new FeedDesk(old).doubts(seller)).isEmpty();
    }

    @Test
    void aVectorMustStateItsPrice() {
        assertThat(market.desk.refusal(vector(null))).contains("underlying_price");
        assertThat(market.desk.vector("PUT")).isInstanceOf(RiskVector.Modelled.class);
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "1, 10", "3, 2"})
    void aVectorThatIsLoadedAgainAfterASplitStillStands(long shares, long old) {
        String seller = market.open("portfolio", "PUT=-100");
        market.save(vector(Desk.price("100")));
        market.save(Split.inEffect("actions", 1, "X", shares, old, ++market.nowS * SECOND));

        assertThat(market.desk.send(vector(Desk.price("100")))).isEqualTo(Outcome.DUPLICATE);
        assertThat(market.requirement(seller)).isEqualTo(140_000);
    }

    private static Scenarios vector(@Nullable Long underlyingPrice) {
        return new Scenarios("PUT", Collections.nCopies(Scenarios.POINTS, Desk.price("14")), underlyingPrice);
    }

    @Test
    void aNewListingUnderAFormerSymbolDoesNotChangeTheOldCompany() {
        market.save(new SymbolChange("X", "Y"));
        market.save(new SymbolChange("Y", "Z"));
        market.save(new Alias("Z", "ISIN"));
        market.desk.restart();

        for (String former : List.of("X", "Y")) {
            assertThat(market.desk.send(Rows.terms(former + " kind=stock price=100")))
                    .isEqualTo(Outcome.DUPLICATE);
            assertThat(market.desk.refusal(Rows.terms(former + " kind=stock price=90 long_rate=1")))
                    .contains("former symbol of Z");
        }
        market.define("X long_rate=0.5", "ISIN kind=stock price=101");
    }

    @Test
    void aForgottenContractWithNoExpiryIsNotOpenedAgain() {
        String future = "F kind=future price=55 multiplier=1 contract_margin=10";
        market.define(future);
        market.save(new Expiry("F", Desk.price("55")));
        settleEachDay(9);

        assertThat(market.desk.refusal(Rows.terms(future))).contains("settled and forgotten");
        market.define(future + " expiry=2028-03-17");
    }

    @ParameterizedTest
    @CsvSource({"9", "30"})
    void aForgottenContractsTickDoesNotPriceTheNextOwnerOfItsName(int days) {
        long tickedS = market.nowS;
        settleEachDay(days);
        market.define("F0 kind=future price=60 multiplier=1 contract_margin=10 expiry=2028-03-17");
        String holder = market.open("rules", "F0=10");

        feed.epoch("F0=55", tickedS);
        assertThat(market.desk.listing("F0").mark()).isEqualTo(Desk.price("60"));
        assertThat(feed.staleness(holder)).containsExactly(Reason.Cause.NEVER_PRICED);

        feed.play("F0=61");
        assertThat(market.desk.listing("F0").mark()).isEqualTo(Desk.price("61"));
        assertThat(feed.staleness(holder)).isEmpty();
    }

    private void settleEachDay(int days) {
        for (int day = 0; day < days; day++) {
            market.define("F%d kind=future price=55 multiplier=1 contract_margin=10 expiry=%s"
                    .formatted(day, LocalDate.parse("2027-02-19").plusDays(day)));
            market.save(new Expiry("F" + day, Desk.price("55")));
            market.waitHours(24);
        }
        market.desk.restart();
    }
}
