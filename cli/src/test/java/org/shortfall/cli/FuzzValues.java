package org.shortfall.cli;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Seeded values for each column, as text: mostly ordinary, so that inputs meet each other, and now and then extreme. */
final class FuzzValues {
    static final List<String> STOCKS = List.of("S0", "S1", "S2", "S3");
    static final List<String> OPTIONS = List.of("C0", "C1", "C2", "C3", "P0", "P1", "P2", "P3", "P4", "C4");
    static final List<String> OTHERS = List.of("F0", "F1", "F2", "B0", "X0", "EUR", "JPY");
    static final List<String> ACCOUNTS = List.of("A0", "A1", "A2", "A3", "A4", "A5");

    private static final List<String> ODD_NAMES = List.of(
            "USD", "x".repeat(128), "=1+1", "a,\"b\"", "é😀", "a/b%2F?", " ", "-", "0", "main", "manual", "null");
    private static final List<String> ODD_PRICES = List.of(
            "0", "0.00000001", "100000000", "99999999.99999999", "-100000000", "-0.00000001", "1e-9", "1E+8", "-1");
    private static final List<String> ODD_QUANTITIES = List.of(
            "0", "1000000000000", "-1000000000000", "0.000001", "-0.000001", "999999999999.999999", "1e12", "0.5");
    private static final List<String> ODD_RATES =
            List.of("0", "0.00000001", "0.99999999", "1", "10", "-1", "-10", "9.99999999");
    private static final List<String> ODD_WHOLES =
            List.of("0", "1", "65535", "65536", "1000000", "2147483648", "1000000000000", "9223372036854775806");

    final SplittableRandom random;

    /** The share of values that are extreme. It differs by seed, as calm runs reach deeper into a history. */
    private final double oddness;

    /** How many of a series of contracts have been listed, each expiring a day after the last. Old ones get forgotten. */
    private final AtomicInteger rolled;

    private final boolean rolls;

    FuzzValues(long seed, AtomicInteger rolled, boolean rolls) {
        this.rolled = rolled;
        this.rolls = rolls;
        oddness = List.of(0.03, 0.1, 0.3).get(Math.floorMod(seed, 3));
        random = new SplittableRandom(seed);
    }

    boolean rolls() {
        return rolls;
    }

    /** The number of the series' next contract. */
    int roll() {
        return rolled.incrementAndGet();
    }

    static String rolledName(int number) {
        return (number % 3 == 0 ? "FR" : "CR") + number;
    }

    boolean chance(double share) {
        return random.nextDouble() < share;
    }

    <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    String any(String... choices) {
        return any(List.of(choices));
    }

    /** A column that is not named here is taken for a rate, so a new one is tried from the day that it is added. */
    String of(String column) {
        boolean odd = chance(oddness);
        if (rolls && column.equals("instrument") && chance(0.4)) {
            return rolledName(Math.max(1, rolled.get() - random.nextInt(chance(0.7) ? 3 : 16)));
        }
        return switch (column) {
            case "account" -> odd ? any(any(ODD_NAMES), "N" + random.nextInt(3)) : any(ACCOUNTS);
            case "instrument", "terms", "scenarios" ->
                odd ? anyInstrument() : any(any(List.of(STOCKS, OPTIONS, OPTIONS, OTHERS)));
            case "underlying", "class" -> odd ? anyInstrument() : any(any(STOCKS), any(STOCKS), "F0", "X0");
            case "new_symbol", "alias" -> odd ? anyInstrument() : "N" + random.nextInt(6);
            case "currency" -> odd ? anyInstrument() : any("USD", "USD", "EUR", "JPY");
            case "source", "fill_source" -> odd ? any(ODD_NAMES) : any("v0", "v1", "v2");
            case "book", "group", "operator", "reason", "cause" -> odd ? any(ODD_NAMES) : any("b0", "b1");
            case "feed" -> odd ? any(any(ODD_NAMES), "feed" + random.nextInt(100)) : any("main", "main", "manual");
            case "exec_id", "ref_exec_id" -> odd ? any(ODD_NAMES) : "E" + random.nextInt(60);
            case "kind" -> any("stock", "bond", "future", "call", "put", "fx", "index");
            case "settles" -> any("am", "pm");
            case "style" -> any("american", "european");
            case "method" -> any("rules", "portfolio");
            case "side" -> any("buy", "sell");
            case "sequence", "fill_sequence", "position" -> odd ? any(ODD_WHOLES) : "" + random.nextInt(3000);
            case "new_shares", "old_shares", "liquid_quantity" -> odd ? any(ODD_WHOLES) : "" + random.nextInt(1, 5);
            case "quantity", "new_quantity" -> odd ? any(ODD_QUANTITIES) : any("", "", "-") + random.nextInt(1, 30);
            case "multiplier", "deliverable" ->
                odd ? any("0.00000001", "100000000", "0.01", "33.33333333") : any("1", "100");
            case "amount", "cash" -> odd ? any("1e20", "-1e20", any(ODD_PRICES)) : any("", "-") + random.nextInt(1, 50);
            case "price", "new_price", "strike", "underlying_price", "contract_margin", "spread_margin" ->
                odd ? any(ODD_PRICES) : random.nextInt(40, 60) + any("", ".25", ".12345678");
            case "down5", "down4", "down3", "down2", "down1", "up1", "up2", "up3", "up4", "up5" ->
                odd ? any(ODD_PRICES) : "" + random.nextInt(-9, 10);
            case "trade_date" -> odd ? oddDate() : day(-random.nextInt(3));
            case "pay_date" -> odd ? oddDate() : day(random.nextInt(3));
            case "expiry" -> odd ? oddDate() : day(any(rolls ? List.of(30, 400) : List.of(-1, 0, 1, 30, 400)));
            case "time", "good_until", "expires_at", "fill_time", "effective", "ex_time", "as_of", "stated_at" ->
                time(odd);
            case "leverage", "house_multiplier" -> odd ? any(ODD_RATES) : any("1", "2", "1.5");
            default -> odd ? any(ODD_RATES) : any("0.05", "0.15", "0.3");
        };
    }

    private String anyInstrument() {
        return any(any(STOCKS), any(OPTIONS), any(OTHERS), any(ODD_NAMES), "N" + random.nextInt(6));
    }

    private String oddDate() {
        return any("1970-01-01", "0001-01-01", "2199-12-31", "9999-12-31", day(-random.nextInt(20)), day(1));
    }

    static String day(int fromToday) {
        return LocalDate.now(ZoneOffset.UTC).plusDays(fromToday).toString();
    }

    private String time(boolean odd) {
        if (odd && chance(0.5)) {
            return any("1970-01-01T00:00:00Z", "1970-01-01T00:00:00.000000001Z", "2199-12-31T23:59:59Z");
        }
        long ms = odd ? random.nextLong(-10 * 86_400_000L, 2 * 86_400_000L) : random.nextLong(-2000, 200);
        return Instant.now().plusMillis(ms).toString();
    }
}
