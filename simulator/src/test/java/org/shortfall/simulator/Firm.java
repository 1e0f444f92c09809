package org.shortfall.simulator;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.shortfall.model.Account;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;
import org.shortfall.model.Rates;
import org.shortfall.model.RatesChange;
import org.shortfall.protocol.Postings;

/**
 * A book built so that every answer shows what went into it, with no help from the product. An account's n-th fill buys
 * 3^n units of a stock that is always worth 1 and is charged in full, so its requirement, in base 3, counts each fill.
 * It also holds one uncharged share whose n-th tick has a price that ends in n, so its equity names the tick.
 */
final class Firm {
    static final int TRADERS = 32;
    /** The accounts after the traders only hold their share, and cross zero as its price swings. */
    static final int ACCOUNTS = TRADERS + 6;

    static final int FILLS_PER_TRADER = 25;
    static final int SHARES = 4;
    static final int FEEDS = 2;
    static final String TALLY = "TALLY";
    private static final long SWING = 1_000_000;
    private static final long CASH = -SWING / 2;

    private Firm() {}

    static String account(int account) {
        return "account-" + account;
    }

    static boolean hasAccount(String name) {
        return name.startsWith("account-");
    }

    static int accountNumber(String name) {
        return Integer.parseInt(name.substring("account-".length()));
    }

    static String share(int share) {
        return "SHARE-" + share;
    }

    static int shareOf(int account) {
        return account % SHARES;
    }

    static int feedOf(int share) {
        return share % FEEDS;
    }

    static String feed(int feed) {
        return "feed-" + feed;
    }

    static long quantity(int fill) {
        return Math.powExact(3L, fill);
    }

    static long price(int tick, boolean high) {
        return (tick + (high ? SWING : 0)) * Decimals.ONE;
    }

    /** How many times the answer counts each of its account's fills. */
    static int[] fillCounts(Margin margin) {
        long units = margin.requirement().longValueExact();
        int[] counts = new int[FILLS_PER_TRADER + 1];
        for (int fill = 0; units > 0; fill++, units /= 3) {
            counts[fill] = (int) (units % 3);
        }
        return counts;
    }

    /** The tick whose price the answer uses; 0 for the opening price. */
    static int tickIn(Margin margin) {
        return (int) ((margin.equity().longValueExact() - CASH) % SWING);
    }

    static List<Input> openingBook() {
        List<Input> inputs = new ArrayList<>();
        // A venue's floods trade it at up to twice its mark, and must raise no doubts.
        inputs.add(stock(TALLY, Decimals.ONE, Decimals.ONE, 0, Decimals.ONE));
        for (int share = 0; share < SHARES; share++) {
            inputs.add(stock(share(share), price(0, true), 0, feedOf(share), null));
        }
        for (int account = 0; account < ACCOUNTS; account++) {
            inputs.add(Account.complete(account(account), Method.RULES, BigDecimal.valueOf(CASH)));
        }
        return inputs;
    }

    static Postings openingPositions() {
        Postings positions = new Postings(Postings.Type.OPENING_POSITIONS, ACCOUNTS);
        for (int account = 0; account < ACCOUNTS; account++) {
            positions.addOpeningPosition(
                    positions.addLiteral(account(account)),
                    positions.addLiteral(""),
                    positions.addLiteral(share(shareOf(account))),
                    1);
        }
        return positions;
    }

    private static Instrument stock(String name, long price, long rate, int feed, Long maxMove) {
        Rates rates = new RatesChange(null, null, null, null, null, null, maxMove, null)
                .applyTo(new Rates(rate, rate, 0, 0, 0, 0));
        return new Instrument(
                name, Kind.STOCK, price, 1, null, 0, null, 0, rates, Instrument.ALWAYS_LIQUID, "USD", feed(feed));
    }
}
