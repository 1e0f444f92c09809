package org.shortfall.margin.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Legs for a {@link OneStockAccount}: a few common strategies, put on with the stock at 100 and netted together. */
final class TradedStrategies {
    private static final int[] DAYS = {30, 60, 120, 400};
    private static final int KINDS_OF_STRATEGY = 16;

    private final Random random;
    private final Map<String, Integer> options = new TreeMap<>();
    private int shares;

    TradedStrategies(Random random, int count) {
        this.random = random;
        for (int left = count; left > 0; left--) {
            addStrategy();
        }
        options.values().removeIf(quantity -> quantity == 0);
    }

    /** Each option is marked at its intrinsic value and a time value that falls away from the money. */
    String legsAt(double stock) {
        List<String> legs = new ArrayList<>(List.of(shares + " S"));
        options.forEach((name, quantity) -> {
            double strike = Double.parseDouble(name.substring(1, name.indexOf('/')));
            double deviation = 30 * Math.sqrt(Double.parseDouble(name.substring(name.indexOf('/') + 1)) / 365);
            double intrinsic = Math.max(0, name.startsWith("C") ? stock - strike : strike - stock);
            double time = 0.4 * deviation * Math.exp(-1.5 * Math.abs(stock - strike) / deviation);
            legs.add(String.format(Locale.ROOT, "%d %s @%.2f", quantity, name, intrinsic + time));
        });
        return String.join(", ", legs);
    }

    private void addStrategy() {
        int month = Math.min(random.nextInt(3), random.nextInt(3));
        int days = DAYS[month];
        int later = DAYS[random.nextInt(month + 1, DAYS.length)];
        int out = random.nextBoolean() ? 1 : -1;
        String kind = out > 0 ? "C" : "P";
        int strike = 100 + out * 5 * random.nextInt(3);
        int width = out * 5 * List.of(1, 1, 1, 2, 2, 4).get(random.nextInt(6));
        int away = 5 * random.nextInt(1, 4);
        switch (random.nextInt(KINDS_OF_STRATEGY)) {
            case 0, 1 -> vertical(kind, strike, strike + width, days);
            case 2 -> vertical(kind, strike + width, strike, days);
            case 3, 4 -> {
                vertical("P", 100 - away, 100 - away - Math.abs(width), days);
                vertical("C", 100 + away, 100 + away + Math.abs(width), days);
            }
            case 5 -> {
                vertical(kind, strike, strike + width, days);
                vertical(kind, strike, strike - width, days);
            }
            case 6 -> {
                add(-1, kind, strike, days);
                add(1, kind, strike - (random.nextBoolean() ? 0 : width), later);
            }
            case 7 -> {
                add(-1, "P", 105 - away, days);
                add(-1, "C", 95 + away, days);
            }
            case 8, 9 -> {
                shares += 100;
                add(-1, "C", 95 + away, days);
            }
            case 10 -> {
                shares += 100 * out;
                add(1, out > 0 ? "P" : "C", 100 - out * away, later);
            }
            case 11 -> {
                shares += 100;
                add(-1, "C", 100 + away, days);
                add(1, "P", 100 - away, days);
            }
            case 12 -> {
                add(1, kind, strike, days);
                add(-2, kind, strike + width, days);
            }
            case 13 -> add(-1, "P", 105 - away, days);
            case 14 -> add(1, kind, strike + width, random.nextBoolean() ? days : later);
            default -> shares += 100 * out;
        }
    }

    private void vertical(String kind, int sold, int bought, int days) {
        add(-1, kind, sold, days);
        add(1, kind, bought, days);
    }

    private void add(int quantity, String kind, int strike, int days) {
        options.merge(kind + strike + "/" + days, quantity, Integer::sum);
    }
}
