package org.shortfall.harness.history.judge;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.Account;
import org.shortfall.model.CutOff;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Rates;
import org.shortfall.model.Side;
import org.shortfall.model.Times;
import org.shortfall.model.Trade;

/** The checker's own accounts, instruments and sources, which share nothing with other traffic. */
public final class ProbeBook {
    private final TickScript market;
    private final ClusterConfig cluster;
    private final List<Probe> all = new ArrayList<>();
    private final Map<String, Probe> byName = new HashMap<>();
    private final List<Probe> swinging;
    private final List<Probe> pulsing;
    private final List<Probe> trading;
    private int namesTried;

    public ProbeBook(TickScript market, ClusterConfig cluster, int tradingAccounts) {
        this.market = market;
        this.cluster = cluster;
        int shards = cluster.shardCount();
        swinging = IntStream.range(0, shards * TickScript.SHARES)
                .mapToObj(n -> add(1 + n / TickScript.SHARES, n % TickScript.SHARES, true))
                .toList();
        pulsing = IntStream.rangeClosed(1, shards)
                .mapToObj(shard -> add(shard, TickScript.STEADY_FEED, false))
                .toList();
        trading = IntStream.range(0, tradingAccounts)
                .mapToObj(n -> add(1 + n % shards, n / shards % TickScript.SHARES, false))
                .toList();
    }

    public TickScript market() {
        return market;
    }

    public int shardCount() {
        return cluster.shardCount();
    }

    /** In the order of their numbers. */
    public List<Probe> all() {
        return Collections.unmodifiableList(all);
    }

    /** One for each shard and share. */
    public List<Probe> swinging() {
        return swinging;
    }

    /** One for each shard, on the steady feed. */
    public List<Probe> pulsing() {
        return pulsing;
    }

    public List<Probe> trading() {
        return trading;
    }

    /** Empty for another's account. */
    public Optional<Probe> named(String account) {
        return Optional.ofNullable(byName.get(account));
    }

    public Trade toTrade(ProbeFill fill) {
        Probe probe = fill.probe();
        String source = market.prefix() + "source-" + probe.source();
        long sequence = (long) (probe.number() / Probe.SOURCES) * Probe.FILLS + fill.number();
        String book = "book-" + fill.number() % 2;
        long quantity = Probe.quantity(fill.altered() ? Probe.FILLS : fill.number());
        long timeNs = market.wallNs(0);
        if (!probe.hasTextIds()) {
            return new Fill(source, sequence, probe.name(), book, tally(), quantity, Decimals.ONE, timeNs);
        }
        // The last source gives every account the same ExecIDs. Long ones soon go from a shard's heap to its disk.
        String execId = "%0120d".formatted(probe.source() == Probe.SOURCES - 1 ? fill.number() : sequence);
        LocalDate date = LocalDate.ofInstant(Times.toInstant(timeNs), ZoneOffset.UTC);
        ExecutionId id = new ExecutionId(source, date, execId, probe.name(), Side.BUY);
        return new Execution(id, book, tally(), quantity, Decimals.ONE, timeNs);
    }

    /** Each list must be saved before the next is sent. */
    public List<List<? extends Input>> opening() {
        List<Instrument> instruments = new ArrayList<>();
        instruments.add(stock(tally(), 1, Decimals.ONE, TickScript.STEADY_FEED));
        for (int share = 0; share < TickScript.SHARES; share++) {
            instruments.add(stock(market.shareName(share), market.dollars(share, 0), 0, TickScript.feedOf(share)));
        }
        return List.of(
                instruments,
                // The fills are dated at the start of the run, which may be long before the book is loaded.
                all.stream()
                        .map(probe -> CutOff.ofOpening(probe.name(), market.wallNs(0) - 1))
                        .toList(),
                all.stream()
                        .map(probe -> Account.complete(probe.name(), Method.RULES, BigDecimal.valueOf(probe.cash())))
                        .toList(),
                all.stream()
                        .map(probe -> new OpeningPosition(probe.name(), "", market.shareName(probe.share()), 1))
                        .toList());
    }

    private Probe add(int shard, int share, boolean swings) {
        String name;
        do {
            name = market.prefix() + namesTried++;
        } while (cluster.shardOf(name) != shard);
        Probe probe = new Probe(all.size(), name, shard, share, swings);
        all.add(probe);
        byName.put(name, probe);
        return probe;
    }

    private String tally() {
        return market.tally().instrument();
    }

    private static Instrument stock(String name, long dollars, long rate, int feed) {
        return Instrument.stock(name, dollars * Decimals.ONE)
                .withRates(new Rates(rate, rate, 0, 0, 0, 0))
                .withFeed(TickScript.feedName(feed));
    }
}
