package org.shortfall.fix;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.ModelTrades.Report;

/**
 * Spreads of ELM against OAK, with their corrections and busts, among outright trades. Each seed's venue has its own habits,
 * within the form that its session declares. The
 * figures share no code with the product.
 */
final class ModelSpreads implements VenueTrades {
    private static final List<String> INSTRUMENTS = List.of("ELM", "OAK");

    private record Order(String name, String account, boolean sellsSecond) {}

    private final class Fill {
        final String name = "F" + fills.size();
        final Order order;
        final String made = ModelTrades.TIME.format(time.now());
        final long size = pick(List.of(100L, 100L, 300L));
        final boolean isFree = time.chance(0.2);
        final long[] prices;
        final boolean[] isBusted;

        Fill(Order order, int legs) {
            this.order = order;
            long price = legs == 1 ? 60 : 50;
            prices = legs == 1 ? new long[] {price} : new long[] {price, price + 1};
            isBusted = new boolean[legs];
            fills.add(this);
        }

        boolean sells(int leg) {
            return leg == 1 && order.sellsSecond;
        }

        long commission() {
            return !isFree && (chargesLegs || (chargesSummary && prices.length > 1)) ? size / 50 : 0;
        }
    }

    private final Timeline time;
    private final List<String> accounts;
    private final boolean marksLegs;
    private final boolean pricesSummary;
    private final boolean sharesOrder;
    private final boolean chargesSummary;
    private final boolean chargesLegs;
    private final boolean statesZero;

    private final boolean reportsLegs;

    /** Otherwise it breaks the promise of {@code both}, and busts or corrects only its summaries. */
    private final boolean amendsLegs;

    /** How many legs come before their summary, or 3 if that varies. */
    private final int summaryPlace;

    private final List<Order> orders = new ArrayList<>();
    private final List<Fill> fills = new ArrayList<>();
    private final Queue<Report> owed = new ArrayDeque<>();
    private final Set<String> doubted = new HashSet<>();
    private int amendments;

    /** For a session that declares {@code both}. */
    ModelSpreads(Timeline time, List<String> accounts) {
        this(time, accounts, true);
    }

    /** @param reportsLegs false for a session that declares {@code summaries} */
    ModelSpreads(Timeline time, List<String> accounts, boolean reportsLegs) {
        this.reportsLegs = reportsLegs;
        amendsLegs = reportsLegs && time.chance(0.9);
        this.time = time;
        this.accounts = accounts;
        marksLegs = time.chance(0.5);
        pricesSummary = !reportsLegs || time.chance(0.7);
        sharesOrder = time.chance(0.75);
        chargesSummary = time.chance(0.6);
        chargesLegs = reportsLegs && time.chance(0.4);
        statesZero = time.chance(0.5);
        summaryPlace = time.random.nextInt(4);
    }

    /** Half of the venues whose legs have OrderIDs of their own give both forms one SecondaryExecID. */
    private boolean statesKey() {
        return reportsLegs && !sharesOrder && statesZero;
    }

    @Override
    public @Nullable Integer spreadTag() {
        return !reportsLegs || sharesOrder ? null : Integer.valueOf(statesKey() ? 527 : FixSession.TIED_BY_TIME);
    }

    @Override
    public Report next() {
        if (owed.isEmpty()) {
            List<Fill> whole = fills.stream()
                    .filter(fill -> fill.prices.length > 1 && !fill.isBusted[0] && !fill.isBusted[1])
                    .toList();
            if (time.chance(0.15)) {
                Fill outright = new Fill(new Order("P" + fills.size(), pick(accounts), false), 1);
                owe(leg(outright, 0, "17=" + outright.name + "|150=F", outright.order.name));
            } else if (whole.isEmpty() || time.chance(0.6)) {
                trade();
            } else if (time.chance(0.5)) {
                correct(pick(whole));
            } else {
                bust(pick(whole));
            }
        }
        return owed.remove();
    }

    private void trade() {
        if (orders.isEmpty() || time.chance(0.3)) {
            orders.add(new Order("O" + orders.size(), pick(accounts), time.chance(0.7)));
        }
        Fill fill = new Fill(pick(orders), 2);
        List<String> reports = new ArrayList<>();
        for (int leg = 0; leg < 2; leg++) {
            String order = sharesOrder ? fill.order.name : fill.name + "child" + (marksLegs ? 0 : leg);
            reports.add(leg(fill, leg, "17=" + fill.name + "." + leg + "|150=F", order));
        }
        owe(reports, summary(fill, "17=" + fill.name + "|150=F"));
        // Nothing shows that the charges of both forms are the same ones.
        if (!sharesOrder && !statesKey() && chargesSummary && chargesLegs) {
            doubted.add(fill.order.account);
        }
    }

    private void owe(List<String> legs, String summary) {
        List<String> reports = new ArrayList<>(reportsLegs ? legs : List.of());
        reports.add(Math.min(reports.size(), summaryPlace == 3 ? time.random.nextInt(3) : summaryPlace), summary);
        reports.forEach(this::owe);
    }

    private void correct(Fill fill) {
        int leg = time.random.nextInt(2);
        fill.prices[leg] += 2;
        amend(fill, "G", List.of(leg), !amendsLegs || time.chance(0.5));
    }

    private void bust(Fill fill) {
        List<Integer> legs = amendsLegs && time.chance(0.2) ? List.of(time.random.nextInt(2)) : List.of(0, 1);
        legs.forEach(leg -> fill.isBusted[leg] = true);
        boolean bustsSummary = !amendsLegs || (legs.size() == 2 && time.chance(0.7));
        amend(fill, "H", legs, bustsSummary);
        // A summary's charges are given back only with its own bust.
        if (!bustsSummary && chargesSummary) {
            doubted.add(fill.order.account);
        }
    }

    private void amend(Fill fill, String type, List<Integer> legs, boolean amendsSummary) {
        List<String> reports = (amendsLegs ? legs : List.<Integer>of())
                .stream()
                        .map(leg -> leg(fill, leg, amending(type, fill.name + "." + leg), anyOrder(fill)))
                        .toList();
        if (amendsSummary) {
            owe(reports, summary(fill, amending(type, fill.name)));
        } else {
            reports.forEach(this::owe);
        }
        if (reportsLegs && !amendsLegs) {
            doubted.add(fill.order.account);
        }
    }

    private String anyOrder(Fill fill) {
        return pick(List.of(fill.order.name, "NONE", "another"));
    }

    /** Each is a millisecond after the last, so that the latest correction stands. */
    private String amending(String type, String named) {
        amendments++;
        return "17=A%d|150=%s|19=%s|60=%s"
                .formatted(
                        amendments,
                        type,
                        named,
                        ModelTrades.TIME.format(time.now().plusMillis(amendments)));
    }

    private String leg(Fill fill, int leg, String event, String order) {
        return "%s|37=%s|55=%s|54=%d|32=%d|31=%d|%s%s"
                .formatted(
                        heading(fill, event),
                        order,
                        INSTRUMENTS.get(leg),
                        fill.sells(leg) ? 2 : 1,
                        fill.size,
                        fill.prices[leg],
                        marksLegs && fill.prices.length > 1 ? "442=2|" : "",
                        commission(chargesLegs ? fill.commission() : 0));
    }

    private String summary(Fill fill, String event) {
        StringBuilder text = new StringBuilder("%s|37=%s|55=PAIR|442=3|54=1|32=%d|31=%d|%s555=2|"
                .formatted(
                        heading(fill, event),
                        fill.order.name,
                        fill.size,
                        fill.prices[0] + (fill.sells(1) ? -fill.prices[1] : fill.prices[1]),
                        commission(chargesSummary ? 2 * fill.commission() : 0)));
        for (int leg = 0; leg < 2; leg++) {
            text.append("600=%s|624=%d|623=1|".formatted(INSTRUMENTS.get(leg), fill.sells(leg) ? 2 : 1))
                    .append(pricesSummary ? "637=" + fill.prices[leg] + "|" : "");
        }
        return text.toString();
    }

    private String heading(Fill fill, String event) {
        return event + (event.contains("|60=") ? "" : "|60=" + fill.made) + "|75=20270105|1=" + fill.order.account
                + (statesKey() ? "|527=" + fill.name : "");
    }

    private String commission(long amount) {
        return amount != 0 || statesZero ? "12=" + amount + "|" : "";
    }

    private void owe(String body) {
        owed.add(new Report("8", body));
    }

    @Override
    public List<Report> rest() {
        List<Report> rest = List.copyOf(owed);
        owed.clear();
        return rest;
    }

    @Override
    public boolean reportsStandAlone() {
        return false;
    }

    @Override
    public boolean mayFlag(String account) {
        return doubted.contains(account);
    }

    @Override
    public Map<String, Long> figures(String account) {
        Map<String, Long> figures = new TreeMap<>();
        for (Fill fill : fills) {
            for (int leg = 0; leg < fill.prices.length; leg++) {
                if (fill.order.account.equals(account) && !fill.isBusted[leg]) {
                    long bought = fill.sells(leg) ? -fill.size : fill.size;
                    figures.merge(INSTRUMENTS.get(leg), bought, Long::sum);
                    figures.merge(LedgerShard.CASH, -bought * fill.prices[leg] - fill.commission(), Long::sum);
                }
            }
        }
        figures.values().removeIf(figure -> figure == 0);
        return figures;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(time.random.nextInt(choices.size()));
    }
}
