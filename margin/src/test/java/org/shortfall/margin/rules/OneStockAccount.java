package org.shortfall.margin.rules;

import static org.shortfall.margin.rules.Fixtures.price;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Rates;
import org.shortfall.model.Version;

/**
 * An account under the rules, with no cash, that holds one stock and options on it. Its legs are written as {@code +100 S,
 * -2 C105/30 @1.5}: shares, and calls at 105 with 30 days to run, marked at 1.50. An option may leave out its days, or follow them with {@code am}, and
 * may add a multiplier ({@code x10}) and a deliverable ({@code >150}).
 */
public final class OneStockAccount implements Market {
    public static final LocalDate TODAY = LocalDate.of(2027, 2, 19);

    private static final Pattern OPTION =
            Pattern.compile("(\\S+) ([CP])([\\d.]+)(?:/(-?\\d+)(?:am)?)? @(\\S+)(?: x(\\S+))?(?: >(\\S+))?");

    private static final RiskProfile MORNING =
            new RiskProfile(RiskProfile.NO_CLASS, null, 0, 0, 0, 0, 0, 0, 0, true, null);

    private final List<MarkedTerms> listings = new ArrayList<>();
    private final List<Lot> lots = new ArrayList<>();
    private int today = (int) TODAY.toEpochDay();
    private Version version = Version.CURRENT;
    private long houseMultiplier = Decimals.ONE;

    public OneStockAccount(String stockMark, String legs) {
        this(stockMark, Rates.DEFAULT, legs);
    }

    OneStockAccount(String stockMark, Rates rates, String legs) {
        listings.add(new MarkedTerms(
                Fixtures.STOCK.withRates(rates.inForce(Kind.STOCK)), price(stockMark), List.of(), false));
        for (String leg : legs.split(", ", -1)) {
            Matcher option = OPTION.matcher(leg);
            if (option.matches()) {
                lots.add(new Lot(listings.size(), 0, new BigDecimal(option.group(1))));
                listings.add(new MarkedTerms(termsOf(option), price(option.group(5)), List.of(), false));
            } else {
                lots.add(new Lot(0, 0, new BigDecimal(leg.replace(" S", ""))));
            }
        }
    }

    private Terms termsOf(Matcher option) {
        return new Terms(
                option.group(2).equals("C") ? Kind.CALL : Kind.PUT,
                Multiplier.parse(option.group(6) == null ? "100" : option.group(6)),
                0,
                price(option.group(3)),
                0,
                Rates.DEFAULT,
                Instrument.ALWAYS_LIQUID,
                Terms.USD,
                0,
                option.group(7) == null ? null : Multiplier.parse(option.group(7)),
                option.group(4) == null ? Terms.NO_EXPIRY : today + Integer.parseInt(option.group(4)),
                option.group().contains("am") ? MORNING : RiskProfile.NONE);
    }

    OneStockAccount on(int day) {
        today = day;
        return this;
    }

    OneStockAccount under(Version rules) {
        version = rules;
        return this;
    }

    OneStockAccount withHouseMultiplier(String multiplier) {
        houseMultiplier = price(multiplier);
        return this;
    }

    public List<Lot> lots() {
        return lots;
    }

    Breakdown explain() {
        return explain(lots);
    }

    Breakdown explain(List<Lot> some) {
        return Reference.explain(
                new Holdings(Method.RULES, false, Map.of(), some).withHouseMultiplier(houseMultiplier), this);
    }

    /** With options left out of equity. */
    BigDecimal maintenance() {
        return explain().strategies().stream()
                .map(StrategyCharge::maintenance)
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    BigDecimal requirement() {
        return explain().valuation().margin().requirement();
    }

    List<String> names() {
        return explain().strategies().stream().map(StrategyCharge::name).toList();
    }

    @Override
    public MarkedTerms listing(int instrument) {
        return listings.get(instrument);
    }

    @Override
    public int today() {
        return today;
    }

    @Override
    public Version version() {
        return version;
    }
}
