package org.shortfall.ledger;

import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.util.List;
import org.shortfall.model.Account;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Rates;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Postings;

/** Short ways to write inputs, with prices in whole dollars. */
public final class Inputs {
    private Inputs() {}

    public static Account account(String name, long cash) {
        return Account.complete(name, Method.RULES, BigDecimal.valueOf(cash));
    }

    public static Instrument stock(String name, long price) {
        return Instrument.stock(name, price * ONE);
    }

    public static Instrument instrument(String name, Kind kind, long price, Rates rates, String currency, String feed) {
        return new Instrument(
                name, kind, price * ONE, 1, null, 0, null, 0, rates, Instrument.ALWAYS_LIQUID, currency, feed);
    }

    public static Instrument currency(String name, long price) {
        return instrument(name, Kind.FX, price, Rates.DEFAULT, "USD", "main");
    }

    public static Rates longRate(int percent) {
        return new Rates(percent * ONE / 100, 30_000_000, 20_000_000, 15_000_000, 15_000_000, 0);
    }

    public static Fill fill(long sequence, String account, String instrument, long quantity, long price) {
        return new Fill("venue", sequence, account, "", instrument, quantity, price * ONE, 0);
    }

    public static CashMovement cash(long sequence, String account, long amount, String currency) {
        return new CashMovement("venue", sequence, account, BigDecimal.valueOf(amount), currency);
    }

    public static Epoch epoch(int instrument, long price, long timeNs) {
        return Epoch.of(
                timeNs,
                new Marks.Builder(1).add(instrument, price * ONE, timeNs).build());
    }

    public static Postings fills(List<Fill> fills) {
        Postings batch = new Postings(Postings.Type.FILLS, fills.size());
        for (Fill fill : fills) {
            batch.addFill(
                    batch.addLiteral(fill.source()),
                    fill.sequence(),
                    batch.addLiteral(fill.account()),
                    batch.addLiteral(fill.book()),
                    batch.addLiteral(fill.instrument()),
                    fill.exactQuantity(),
                    fill.price(),
                    fill.timeNs());
        }
        return batch;
    }

    public static Postings openings(List<OpeningPosition> openings) {
        Postings batch = new Postings(Postings.Type.OPENING_POSITIONS, openings.size());
        for (OpeningPosition opening : openings) {
            batch.addOpeningPosition(
                    batch.addLiteral(opening.account()),
                    batch.addLiteral(opening.book()),
                    batch.addLiteral(opening.instrument()),
                    opening.exactQuantity());
            if (opening.price() != null) {
                batch.setOpeningPrice(batch.size() - 1, opening.price());
            }
        }
        return batch;
    }
}
