package org.shortfall.margin.rules;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;

/**
 * The least maintenance that the table of docs/margin-rules.md allows at today's marks, found by trying every way to divide
 * a few contracts. It shares no code with {@link Pairing}. It knows only the default rates and contracts of 100 shares.
 */
final class CheapestPairing {
    private static final double NO_STRATEGY = Double.POSITIVE_INFINITY;

    private final List<Contract> contracts = new ArrayList<>();
    private final double stock;
    private final int horizon;

    /** One option, or 100 shares. */
    private record Contract(Kind kind, boolean isLong, double strike, int expiry, double value) {
        boolean is(Kind other, boolean longOne) {
            return kind == other && isLong == longOne;
        }

        double inTheMoney(double price) {
            return Math.max(0, kind == Kind.CALL ? price - strike : strike - price);
        }

        double outOfTheMoney(double price) {
            return Math.max(0, kind == Kind.CALL ? strike - price : price - strike);
        }
    }

    CheapestPairing(OneStockAccount account) {
        stock = dollars(account.listing(0).mark());
        horizon = (int) OneStockAccount.TODAY.plusMonths(9).toEpochDay();
        for (Breakdown.Position position : account.explain().positions()) {
            Terms terms = account.listing(position.instrument()).terms();
            int count = position.quantity().intValueExact() / (terms.kind().isOption() ? 1 : 100);
            for (int left = Math.abs(count); left > 0; left--) {
                contracts.add(new Contract(
                        terms.kind(), count > 0, dollars(terms.strike()), terms.expiryDay(), dollars(position.mark())));
            }
        }
    }

    int contractCount() {
        return contracts.size();
    }

    double unpaired() {
        return 100 * contracts.stream().mapToDouble(this::alone).sum();
    }

    double cheapest() {
        double[] least = new double[1 << contracts.size()];
        for (int set = 1; set < least.length; set++) {
            least[set] = asOneStrategy(set);
            for (int part = (set - 1) & set; part > set / 2; part = (part - 1) & set) {
                least[set] = Math.min(least[set], least[part] + least[set ^ part]);
            }
        }
        return 100 * least[least.length - 1];
    }

    private double asOneStrategy(int set) {
        List<Contract> options = new ArrayList<>();
        List<Contract> shares = new ArrayList<>();
        for (int at = 0; at < contracts.size(); at++) {
            if ((set >> at & 1) != 0) {
                (contracts.get(at).kind.isOption() ? options : shares).add(contracts.get(at));
            }
        }
        if (Integer.bitCount(set) == 1) {
            return alone(contracts.get(Integer.numberOfTrailingZeros(set)));
        } else if (shares.isEmpty()) {
            return Math.min(straddle(options), spread(options));
        }
        return shares.size() == 1 && options.size() <= 2 ? withStock(shares.getFirst(), options) : NO_STRATEGY;
    }

    private double alone(Contract one) {
        if (one.kind == Kind.STOCK) {
            return one.isLong ? 0.25 * stock : 0.3 * stock;
        } else if (one.isLong) {
            return one.expiry > horizon ? -0.25 * one.value : 0;
        }
        return one.value
                + Math.max(0.2 * stock - one.outOfTheMoney(stock), 0.1 * (one.kind == Kind.CALL ? stock : one.strike));
    }

    private double straddle(List<Contract> legs) {
        Contract one = legs.getFirst();
        Contract other = legs.getLast();
        if (legs.size() != 2 || one.isLong || other.isLong || one.kind == other.kind) {
            return NO_STRATEGY;
        }
        return alone(one) > alone(other) ? alone(one) + other.value : alone(other) + one.value;
    }

    private double spread(List<Contract> legs) {
        int calls = 0;
        int puts = 0;
        int lastShort = Integer.MIN_VALUE;
        int firstLong = Integer.MAX_VALUE;
        for (Contract leg : legs) {
            calls += leg.kind == Kind.CALL ? (leg.isLong ? 1 : -1) : 0;
            puts += leg.kind == Kind.PUT ? (leg.isLong ? 1 : -1) : 0;
            lastShort = leg.isLong ? lastShort : Math.max(lastShort, leg.expiry);
            firstLong = leg.isLong ? Math.min(firstLong, leg.expiry) : firstLong;
        }
        if (calls != 0 || puts != 0 || firstLong < lastShort) {
            return NO_STRATEGY;
        }
        double greatest = 0;
        for (Contract at : legs) {
            double loss = 0;
            for (Contract leg : legs) {
                loss += (leg.isLong ? -1 : 1) * leg.inTheMoney(at.strike);
            }
            greatest = Math.max(greatest, loss);
        }
        return greatest;
    }

    private double withStock(Contract shares, List<Contract> options) {
        Contract sold = null;
        Contract bought = null;
        for (Contract option : options) {
            if (sold == null && option.is(shares.isLong ? Kind.CALL : Kind.PUT, false)) {
                sold = option;
            } else if (bought == null && option.is(shares.isLong ? Kind.PUT : Kind.CALL, true)) {
                bought = option;
            } else {
                return NO_STRATEGY;
            }
        }
        double protection = bought == null ? 0 : 0.1 * bought.strike + bought.outOfTheMoney(stock);
        if (sold == null) {
            return Math.min(protection, alone(shares));
        } else if (bought == null) {
            return sold.inTheMoney(stock) + (shares.isLong ? 0.25 * Math.min(stock, sold.strike) : alone(shares));
        } else if (bought.expiry != sold.expiry) {
            return NO_STRATEGY;
        } else if (bought.strike == sold.strike) {
            return 0.1 * sold.strike + sold.inTheMoney(stock);
        }
        return shares.isLong && bought.strike < sold.strike
                ? sold.inTheMoney(stock) + Math.min(protection, 0.25 * sold.strike)
                : NO_STRATEGY;
    }

    private static double dollars(long decimal) {
        return (double) decimal / Decimals.ONE;
    }
}
