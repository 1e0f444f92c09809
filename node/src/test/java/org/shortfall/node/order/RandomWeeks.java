package org.shortfall.node.order;

import static org.shortfall.node.order.When.DAY;
import static org.shortfall.node.order.When.DAYS;
import static org.shortfall.node.order.When.HOUR;
import static org.shortfall.node.order.When.MINUTE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.shortfall.node.order.Event.Route;

/** Draws a week from a seed, and then deliveries of it. Most of a week's events concern a few instruments, so that they meet.
 * A negative seed gives a wide week: it is busier, has more kinds of event and of route, and loses reports. */
final class RandomWeeks {
    private static final List<List<Integer>> RATIOS =
            List.of(List.of(2, 1), List.of(2, 1), List.of(3, 1), List.of(3, 2), List.of(5, 4), List.of(1, 2));

    private static final List<Week.Trait> PLAIN_TRAITS = List.of(
            Week.Trait.OSI_SYMBOLS,
            Week.Trait.QUIET_SHARDS,
            Week.Trait.REFUSALS_RESENT,
            Week.Trait.STATED_INPUTS_DISMISSED);

    private final boolean isWide;
    private final SplittableRandom random;
    private final List<Event> events = new ArrayList<>();
    private final Set<Integer> minutes = new HashSet<>();
    private final List<String> stocks = new ArrayList<>(Firm.STOCKS);
    private final List<String> traded = new ArrayList<>();

    final Week week;

    RandomWeeks(long seed) {
        isWide = seed < 0;
        random = new SplittableRandom(seed);
        String favourite = pick(List.of("AAA", "AAA", "CCC"));
        stocks.addAll(List.of(favourite, favourite, favourite, favourite));
        traded.addAll(stocks);
        traded.add(Firm.FUTURE);
        traded.addAll(Firm.OPTIONS);
        traded.addAll(
                Firm.OPTIONS.stream().filter(id -> id.startsWith(favourite)).toList());
        Firm.ACCOUNTS.forEach(this::account);
        actions();
        if (isWide) {
            rareActions();
        }
        for (int day = 0; day < DAYS; day++) {
            for (String instrument : Stream.concat(traded.stream().distinct(), Stream.of(Firm.EURO))
                    .toList()) {
                if (chance(0.5)) {
                    events.add(new Event.Price(time(day, 20, 21), instrument, random.nextInt(-20, 21), chance(0.5)));
                }
            }
        }
        events.sort(Comparator.comparingInt(Event::time));
        List<Week.Trait> traits = (isWide ? List.of(Week.Trait.values()) : PLAIN_TRAITS)
                .stream()
                        .filter(trait -> trait != Week.Trait.UNDATED_AMENDMENTS && chance(0.5))
                        .toList();
        week = new Week(List.copyOf(events), Firm.OPTIONS, traits, Map.of(), List.of());
    }

    private void account(String account) {
        int first = chance(0.8) ? 0 : 1;
        Map<String, Integer> positions = new HashMap<>();
        for (int i = random.nextInt(4); i > 0; i--) {
            String instrument = pick(traded);
            positions.put(instrument, quantity(instrument));
        }
        int cash = 1000 * random.nextInt(positions.isEmpty() ? 0 : -5, 50);
        events.add(new Event.Opening(time(first, 21, 22), account, cash, chance(0.15) ? 5000 : 0, positions));
        for (int i = random.nextInt(6); i > 0; i--) {
            trade(account, random.nextInt(chance(0.3) ? 0 : first + 1, DAYS));
        }
        for (int i = random.nextInt(3); i > 0; i--) {
            int amount = random.nextInt(1, 20) * pick(List.of(10, -10, 500, -500));
            String currency = chance(0.15) ? Firm.EURO : Model.USD;
            events.add(
                    new Event.Cash(time(random.nextInt(first + 1, DAYS), 9, 20), account, currency, amount, route()));
        }
        double statements = pick(isWide ? List.of(0.3, 0.6, 1.0) : List.of(0.0, 0.3, 0.8));
        for (int day = first + 1; day < DAYS; day++) {
            if (chance(statements)) {
                events.add(new Event.Statement(time(day, 21, 24), account));
            }
            if (chance(0.4)) {
                events.add(new Event.Exercise(time(day, 21, 23), account, pick(Firm.OPTIONS), pick(List.of(50, 100))));
            }
        }
    }

    private void trade(String account, int day) {
        String instrument = pick(traded);
        String book = !Firm.OPTIONS.contains(instrument) && chance(0.15) ? "b" : "";
        int time = time(day, 13, 20);
        events.add(new Event.Trade(
                time, account, book, instrument, quantity(instrument), random.nextInt(-9, 10), route()));
        while (chance(isWide ? 0.35 : 0.25)) {
            int percent = pick(List.of(0, 0, 50, 100, 150));
            int later = time(Math.min(DAYS - 1, day + random.nextInt(3)), 13, 24);
            events.add(new Event.Amendment(later, time, percent, random.nextInt(1, 10), chance(0.5)));
        }
    }

    private void actions() {
        for (int i = random.nextInt(3); i > 0; i--) {
            List<Integer> ratio = pick(RATIOS);
            events.add(new Event.Split(actionTime(), pick(stocks), ratio.getFirst(), ratio.getLast()));
        }
        for (int i = random.nextInt(3); i > 0; i--) {
            int size = chance(0.25) ? random.nextInt(70, 120) : random.nextInt(3, 15);
            Event.Dividend dividend =
                    new Event.Dividend(actionTime(), pick(stocks), size, pick(List.of(0, 0, 1, 2, 30)));
            events.add(dividend);
            int due = dividend.time() + dividend.paidAfterDays() * DAY;
            if (due < DAYS * DAY && chance(isWide ? 0.5 : 0.2)) {
                events.add(new Event.Payment(time(due / DAY, 15, 20), due));
            }
        }
        if (chance(0.3)) {
            events.add(new Event.StockMerger(actionTime(), "CCC", pick(List.of("AAA", "BBB"))));
        }
        if (chance(0.15)) {
            events.add(new Event.CashMerger(actionTime(), pick(stocks)));
        }
        Stream.concat(Firm.OPTIONS.stream(), Stream.of(Firm.FUTURE)).forEach(instrument -> {
            if (chance(0.3)) {
                events.add(new Event.Expiry(time(random.nextInt(1, DAYS), 21, 23), instrument, chance(0.3)));
            }
        });
    }

    private void rareActions() {
        for (Event event : List.copyOf(events)) {
            if (event instanceof Event.Split split && chance(0.2)) {
                events.add(new Event.Dividend(split.time(), split.stock(), random.nextInt(3, 15), 1));
            }
        }
        if (chance(0.2)) {
            events.add(new Event.Dividend(actionTime(), pick(stocks), random.nextInt(3, 15), 2, true));
        }
        if (chance(0.2)) {
            events.add(new Event.FalseDividend(actionTime(), pick(stocks)));
        }
        if (chance(0.15)) {
            events.add(new Event.FalseSplit(actionTime(), pick(stocks)));
        }
        if (chance(0.25)) {
            events.add(new Event.Renaming(actionTime(), pick(stocks)));
        }
    }

    /** The week with some or all of its calls early, late or repeated, and perhaps with faults. */
    Week shuffled() {
        double moved = pick(List.of(0.05, 0.15, 0.4, 1.0));
        int reach = pick(List.of(3 * HOUR, DAY, When.END));
        Map<String, List<Integer>> arrivals = new HashMap<>();
        Author author = new Author(week);
        for (Call call : author.calls) {
            if (call.way() == Call.Way.FEED || (call.way() == Call.Way.SECOND_ROUTE && chance(0.6))) {
                continue;
            }
            if (isWide
                    && call.isTradeOrCash()
                    && isStatedAfter(call)
                    && chance(0.05)
                    && !author.isJustAnAmendedTrade(call)) {
                arrivals.put(call.key(), List.of());
                continue;
            }
            // Late firm-wide inputs reach every account, but there are few of them.
            boolean isAction = call.account() == null && !call.isPrice();
            int earliest =
                    call.way() == Call.Way.ANNOUNCE && chance(0.3) ? Math.max(1, call.due() - reach) : call.due();
            List<Integer> times = new ArrayList<>();
            times.add(
                    chance(isAction ? 2 * moved : moved)
                            ? random.nextInt(earliest, Math.min(When.END, call.due() + reach))
                            : call.due());
            while (chance(0.15)) {
                times.add(random.nextInt(times.getFirst(), When.END));
            }
            if (!times.equals(week.arrivalsOf(call))) {
                arrivals.put(call.key(), times);
            }
        }
        List<Week.Fault> faults = new ArrayList<>();
        for (int from = random.nextInt(1, 2 * When.END); from < When.END; from += random.nextInt(1, When.END)) {
            int until = Math.min(When.END, from + (chance(0.5) ? 0 : random.nextInt(DAY)));
            faults.add(new Week.Fault(chance(0.75) ? 2 : 1, from, until, chance(0.5)));
            from = until;
        }
        return week.withDelivery(arrivals, faults);
    }

    private boolean isStatedAfter(Call call) {
        return events.stream()
                .anyMatch(event -> event instanceof Event.Statement statement
                        && statement.account().equals(call.account())
                        && statement.time() > call.time());
    }

    private int quantity(String instrument) {
        int size = Firm.STOCKS.contains(instrument) ? pick(List.of(100, 100, 200, 25, 333)) : random.nextInt(1, 5);
        return chance(0.65) ? size : -size;
    }

    private Route route() {
        return chance(0.1) ? Route.STATEMENT : pick(List.of(Route.NUMBERED, Route.EXECUTION));
    }

    private int actionTime() {
        return time(random.nextInt(DAYS), 8, 15);
    }

    private int time(int day, int fromHour, int toHour) {
        while (true) {
            int time = day * DAY + random.nextInt(fromHour * 60, toHour * 60) * MINUTE;
            if (minutes.add(time)) {
                return time;
            }
        }
    }

    private boolean chance(double share) {
        return random.nextDouble() < share;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
