package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.shortfall.model.Account;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;

/** A ledger that is set up from {@link Rows}, with the clock at noon on a day of the test's choice. */
final class PortfolioDesk {
    final Desk desk;

    /** Moves on by a second with each tick. */
    long nowS;

    private int accounts;

    PortfolioDesk(Version version, String date, String... instruments) {
        desk = new Desk(version, Inputs.account("A", 0));
        nowS = Instant.parse(date + "T12:00:00Z").getEpochSecond();
        desk.clock(nowS);
        // Version 1 takes only whole definitions.
        Map<String, Instrument> defined = new HashMap<>();
        for (String row : instruments) {
            Instrument terms = ((InstrumentChange) Rows.terms(row)).applyTo(null, defined::get);
            defined.put(terms.instrument(), terms);
            save(terms);
        }
    }

    PortfolioDesk(String... instruments) {
        this(Version.CURRENT, "2027-02-19", instruments);
    }

    void define(String... instruments) {
        for (String instrument : instruments) {
            save(Rows.terms(instrument));
        }
    }

    void save(Input input) {
        assertThat(desk.send(input)).as("%s", input).isEqualTo(Outcome.SAVED);
    }

    /** Opens an account with no cash, and returns its name. Each position is written {@code INSTRUMENT=QUANTITY}. */
    String open(String method, String positions) {
        String account = "P" + ++accounts;
        save(Account.complete(account, Method.valueOf(method.toUpperCase(Locale.ROOT)), BigDecimal.ZERO));
        for (String position : positions.split(" ", -1)) {
            String[] parts = position.split("=", 2);
            String price = BigDecimal.valueOf(desk.listing(parts[0]).mark(), 8).toPlainString();
            String row = "account=%s instrument=%s quantity=%s".formatted(account, parts[0], parts[1]);
            save(Rows.of(
                    RowKind.POSITIONS,
                    desk.listing(parts[0]).terms().kind().isOption() ? row : row + " price=" + price));
        }
        return account;
    }

    /** Follows an opening in options on this future. */
    void confirmPremiums(String future) {
        save(new PriceConfirmation(future, "kim", "premiums are paid", nowS * Desk.SECOND));
    }

    /** Each is written {@code INSTRUMENT=PRICE}. */
    void tick(String prices) {
        for (String price : prices.split(" ", -1)) {
            String[] parts = price.split("=", 2);
            assertThat(desk.tick(parts[0], parts[1], ++nowS)).isEqualTo(Outcome.SAVED);
        }
    }

    void waitHours(double hours) {
        nowS += (long) (3600 * hours);
        desk.clock(nowS);
    }

    Margin margin(String account) {
        return desk.rig.margin(account);
    }

    double requirement(String account) {
        return margin(account).requirement().doubleValue();
    }

    double requirement(String method, String positions) {
        return requirement(open(method, positions));
    }
}
