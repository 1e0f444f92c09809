package org.shortfall.harness.workload;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Reason;
import org.shortfall.model.Tick;

/**
 * The doubts that are open throughout {@link Day#DOUBTS}. The most held stocks are given a wrong price, which is
 * confirmed, so all their real prices are suspect and no figure differs from an ordinary day's. Nobody holds the
 * instruments that are never priced, so no answer has a reason to be stale.
 */
public final class DoubtsDay {
    private static final int SUSPECT_STOCKS = 20;
    private static final int UNPRICED = 100;
    private static final int MISPRINT_FACTOR = 3;

    private final Workload workload;
    private final WorkloadInstruments instruments;
    private final int suspects;
    private final Set<String> suspectNames;

    public DoubtsDay(Workload workload) {
        this.workload = workload;
        instruments = workload.instruments();
        suspects = Math.min(SUSPECT_STOCKS, instruments.stocks.count());
        suspectNames = IntStream.range(0, suspects).mapToObj(instruments::name).collect(Collectors.toSet());
    }

    /** The wrong prices, which come first. */
    public List<Input> misprints(long nowNs) {
        return ticks(MISPRINT_FACTOR, nowNs - 1).toList();
    }

    /** The inputs that open the doubts, in order. {@code nowNs} is read once the misprints have been saved. */
    public List<Input> opening(long nowNs) {
        return Stream.of(
                        // The journal's time dates a jump, and the confirmation must not seem to come before it.
                        confirmations(nowNs + Schedule.NS_PER_S),
                        ticks(1, nowNs),
                        unpricedOn(WorkloadInstruments.feedName(0), nowNs))
                .flatMap(inputs -> inputs)
                .toList();
    }

    /** The inputs that end them, before the next run. */
    public List<Input> ending(long nowNs) {
        return Stream.concat(confirmations(nowNs), unpricedOn(Instrument.MANUAL_FEED, nowNs))
                .toList();
    }

    public boolean explains(Reason reason) {
        return reason.cause() == Reason.Cause.SUSPECT_MARK && suspectNames.contains(reason.instrument());
    }

    /** Whether the account's opening positions use a suspect mark, as a holding or as an option's underlying. */
    public boolean concerns(int account) {
        Map<Integer, Long> nets = new HashMap<>();
        for (Holding held : workload.positions().of(account)) {
            if (instruments.underlying(held.instrument()) < suspects) {
                nets.merge(held.instrument(), held.quantity(), Long::sum);
            }
        }
        return nets.values().stream().anyMatch(net -> net != 0);
    }

    private Stream<Input> ticks(int factor, long timeNs) {
        return IntStream.range(0, suspects)
                .mapToObj(stock -> new Tick(
                        instruments.name(stock),
                        factor * instruments.openingCents(stock) * WorkloadInstruments.CENT,
                        timeNs));
    }

    private Stream<Input> confirmations(long timeNs) {
        return IntStream.range(0, suspects)
                .mapToObj(stock -> new PriceConfirmation(instruments.name(stock), "bench", "a day of doubts", timeNs));
    }

    private static Stream<Input> unpricedOn(String feed, long statedAtNs) {
        return IntStream.range(0, UNPRICED)
                .mapToObj(number -> Instrument.stock("UNPRICED" + number, Decimals.ONE)
                        .withFeed(feed)
                        .statedAt(statedAtNs));
    }
}
