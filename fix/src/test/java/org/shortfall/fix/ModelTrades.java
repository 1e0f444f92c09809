package org.shortfall.fix;

import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;

/** Outright trades. The figures share no code with the product. */
final class ModelTrades implements VenueTrades {
    static final List<Instrument> INSTRUMENTS = List.of(
            Instrument.stock("ELM", 50 * Decimals.ONE).withFeed("manual"),
            Instrument.stock("OAK", 50 * Decimals.ONE).withFeed("manual"));
    static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

    /** A bar stands for SOH. */
    record Report(String type, String body) {}

    private enum Form {
        EXECUTION_REPORTS,
        /** Each capture has a TradeReportID of its own, and refers to the last. */
        LINKED_CAPTURES,
        /** One TradeReportID and TransactTime serve for all that is said of a trade. */
        KEPT_CAPTURES
    }

    /** @param named 0 for the trade, and otherwise the number of an earlier correction */
    private record Correction(long quantity, long price, String made, int named) {}

    private final class Trade {
        final List<Correction> corrections = new ArrayList<>();
        final int number = trades.size();
        final String account = pick(accounts);
        final String instrument = pick(INSTRUMENTS).instrument();
        final boolean isSell = time.chance(0.4);
        final String made = TIME.format(time.now());
        final boolean isCharged = time.chance(0.3);
        int amendments;
        boolean isBusted;
        long quantity;
        long price;
        long commission;

        /** There are few to choose from, so corrections often go back to earlier ones. */
        void chooseFigures() {
            quantity = pick(List.of(100L, 150L, 900L));
            price = time.chance(0.8) ? 50 : 51;
            commission = isCharged ? quantity / 50 : 0;
        }

        boolean isUnordered() {
            return !isBusted
                    && IntStream.rangeClosed(1, corrections.size())
                            .anyMatch(
                                    later -> IntStream.range(1, later).anyMatch(earlier -> areRivals(earlier, later)));
        }

        private boolean areRivals(int earlier, int later) {
            Correction first = corrections.get(earlier - 1);
            Correction second = corrections.get(later - 1);
            int named = second.named;
            while (named > earlier) {
                named = corrections.get(named - 1).named;
            }
            return (first.quantity != second.quantity || first.price != second.price)
                    && named != earlier
                    && (first.made.equals(made) || first.made.equals(second.made));
        }

        String name(int amendment) {
            return amendment == 0 ? "T" + number : "T" + number + "." + amendment;
        }
    }

    private final Timeline time;
    private final List<String> accounts;
    private final Form form;
    private final List<Trade> trades = new ArrayList<>();

    ModelTrades(Timeline time, List<String> accounts) {
        this.time = time;
        this.accounts = accounts;
        form = time.chance(0.6) ? Form.EXECUTION_REPORTS : pick(List.of(Form.LINKED_CAPTURES, Form.KEPT_CAPTURES));
    }

    @Override
    public List<Report> rest() {
        return List.of();
    }

    @Override
    public boolean mayFlag(String account) {
        return false;
    }

    @Override
    public Stream<String> unorderedTrades() {
        return trades.stream().filter(Trade::isUnordered).map(trade -> trade.name(0));
    }

    @Override
    public boolean repeatsTradeTimes() {
        return form == Form.KEPT_CAPTURES;
    }

    @Override
    public boolean reportsStandAlone() {
        return form == Form.EXECUTION_REPORTS;
    }

    /** Makes a trade, or busts or corrects one. */
    @Override
    public Report next() {
        List<Trade> standing = trades.stream().filter(trade -> !trade.isBusted).toList();
        if (standing.isEmpty() || time.chance(0.5)) {
            Trade trade = new Trade();
            trades.add(trade);
            trade.chooseFigures();
            return report(trade);
        }
        Trade trade = time.chance(0.5) ? standing.getLast() : pick(standing);
        trade.amendments++;
        trade.isBusted = time.chance(0.25);
        if (!trade.isBusted) {
            trade.chooseFigures();
        }
        return report(trade);
    }

    private Report report(Trade trade) {
        boolean isNew = trade.amendments == 0;
        String figures = "55=%s|".formatted(trade.instrument)
                + (trade.isBusted ? "" : "32=%d|31=%d|".formatted(trade.quantity, trade.price))
                + (isNew || time.chance(0.7) ? "75=20270105|" : "")
                + "60=%s|".formatted(form == Form.KEPT_CAPTURES ? trade.made : TIME.format(time.now()));
        String side = "54=%d|37=O%d|1=%s|".formatted(trade.isSell ? 2 : 1, trade.number, trade.account)
                + (trade.commission == 0 || trade.isBusted ? "" : "12=%d|".formatted(trade.commission));
        String own = trade.name(trade.amendments);
        int named = time.random.nextInt(Math.max(1, trade.amendments));
        String earlier = trade.name(named);
        if (!isNew && !trade.isBusted) {
            trade.corrections.add(
                    repeatsTradeTimes()
                            ? new Correction(trade.quantity, trade.price, trade.made, 0)
                            : new Correction(trade.quantity, trade.price, TIME.format(time.now()), named));
        }
        if (form == Form.EXECUTION_REPORTS) {
            String kind = isNew ? "F" : (trade.isBusted ? "H" : "G") + "|19=" + earlier;
            return new Report("8", "17=%s|150=%s|%s%s".formatted(own, kind, figures, side));
        }
        String names = form == Form.KEPT_CAPTURES
                ? "571=R" + trade.name(0)
                : "571=R" + own + (isNew ? "" : "|572=R" + earlier);
        return new Report(
                "AE",
                "%s|487=%d|17=%s|%s552=1|%s"
                        .formatted(names, isNew ? 0 : trade.isBusted ? 1 : 2, trade.name(0), figures, side));
    }

    @Override
    public Map<String, Long> figures(String account) {
        Map<String, Long> figures = new TreeMap<>();
        for (Trade trade : trades) {
            if (trade.account.equals(account) && !trade.isBusted) {
                long bought = trade.isSell ? -trade.quantity : trade.quantity;
                figures.merge(trade.instrument, bought, Long::sum);
                figures.merge(LedgerShard.CASH, -bought * trade.price - trade.commission, Long::sum);
            }
        }
        figures.values().removeIf(figure -> figure == 0);
        return figures;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(time.random.nextInt(choices.size()));
    }
}
