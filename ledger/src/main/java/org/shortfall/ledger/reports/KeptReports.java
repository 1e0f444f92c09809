package org.shortfall.ledger.reports;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.NameTables;
import org.shortfall.ledger.state.Names;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.NumberedId;
import org.shortfall.model.ReportId;
import org.shortfall.model.Side;
import org.shortfall.model.Sighting;
import org.shortfall.protocol.ByteReader;

/**
 * Every report with a text identity, in a log for each trade date, and the numbered ones that an amendment has touched,
 * in a log for each source. A log is dropped whole.
 */
public final class KeptReports implements Section {
    private final NameTables names;
    private final Spill spill;
    private final KeptCodec codec;

    /** A trade date's key is its day since 1970, and a source's is the complement of its id. */
    private final NavigableMap<Long, KeyedLog> logs = new TreeMap<>();

    private final NavigableMap<Long, KeyedLog> dates = logs.tailMap(0L, true);

    /** The accounts in each trade date's log, by source. They are no part of the state, and are rebuilt from the keys. */
    private final Map<Long, Map<Integer, BitSet>> accounts = new HashMap<>();

    public KeptReports(NameTables names, Spill spill) {
        this.names = names;
        this.spill = spill;
        codec = new KeptCodec(names);
    }

    public @Nullable Kept get(ReportId id) {
        KeyedLog log = logs.get(logKey(id));
        byte[] value = log == null ? null : log.get(codec.key(id));
        return value == null ? null : codec.decode(id, value);
    }

    /** Those of the reports that are kept. */
    public List<Sighting> sightings(List<ExecutionId> ids) {
        List<Sighting> found = new ArrayList<>();
        for (ExecutionId id : ids) {
            boolean isNamed = names.sources().id(id.source()) != Names.UNKNOWN
                    && names.accounts().id(id.account()) != Names.UNKNOWN;
            Kept kept = isNamed ? get(id) : null;
            if (kept != null) {
                found.add(new Sighting(
                        id,
                        kept instanceof Kept.Root root
                                ? root.original().timeNs()
                                : kept instanceof Kept.Upgrade(long timeNs) ? timeNs : 0));
            }
        }
        return found;
    }

    /** Those kept under these ExecIDs, whatever their account and side. With no date, on any that is kept. */
    public List<Sighting> sightings(String source, @Nullable LocalDate date, List<String> execIds) {
        List<ExecutionId> ids = new ArrayList<>();
        for (long key : date == null ? dates.keySet() : Set.of(date.toEpochDay())) {
            for (int account : accountsOf(source, key).stream().toArray()) {
                for (Side side : Side.values()) {
                    String name = names.accounts().name(account);
                    execIds.forEach(
                            execId -> ids.add(new ExecutionId(source, LocalDate.ofEpochDay(key), execId, name, side)));
                }
            }
        }
        return sightings(ids);
    }

    /** The accounts that have a kept report from this source. */
    public BitSet accountsOf(String source) {
        BitSet all = new BitSet();
        dates.keySet().forEach(key -> all.or(accountsOf(source, key)));
        return all;
    }

    private BitSet accountsOf(String source, long logKey) {
        return accounts.getOrDefault(logKey, Map.of())
                .getOrDefault(names.sources().id(source), new BitSet());
    }

    /** A text identity's key begins with its source and its account. */
    private void noteAccount(long logKey, byte[] key) {
        if (logKey >= 0) {
            ByteReader in = new ByteReader(key);
            accounts.computeIfAbsent(logKey, _ -> new HashMap<>())
                    .computeIfAbsent((int) in.varint(), _ -> new BitSet())
                    .set((int) in.varint());
        }
    }

    /** Refuses a new identity that can't be kept. A date that was dropped is older than all that remain. */
    public void requireRoom(ReportId id) {
        KeyedLog log = logs.get(logKey(id));
        if (log != null && log.isFull()) {
            throw new InvalidInputException("the shard has no room for more identities beside " + id);
        }
        if (id instanceof ExecutionId text
                && dates.size() == ExecutionId.KEPT_TRADE_DATES
                && logKey(id) < dates.firstKey()) {
            throw new InvalidInputException("trade date %s is too old: identities are kept for %d trade dates, from %s"
                    .formatted(text.tradeDate(), dates.size(), LocalDate.ofEpochDay(dates.firstKey())));
        }
    }

    public void put(ReportId id, Kept kept) {
        put(logKey(id), codec.key(id), codec.encode(kept));
    }

    /** A new, empty batch, which is meant to be used again and again. */
    public ExecutionKeys newBatch() {
        return new ExecutionKeys(this, codec);
    }

    boolean isFree(long day, byte[] key) {
        KeyedLog log = logs.get(day);
        return log == null
                ? dates.size() < ExecutionId.KEPT_TRADE_DATES || day > dates.firstKey()
                : !log.isFull() && log.get(key) == null;
    }

    void put(long logKey, byte[] key, byte[] value) {
        open(logKey).put(key, value);
        noteAccount(logKey, key);
    }

    /** Earlier versions kept a trade capture without its ExecID, so a gateway must know which trades may be among them. */
    public void markUpgrade(long timeNs) {
        for (long day : dates.keySet()) {
            for (int source : new TreeSet<>(accounts.getOrDefault(day, Map.of()).keySet())) {
                String name = names.sources().name(source);
                for (int account : accountsOf(name, day).stream().toArray()) {
                    put(
                            new ExecutionId(
                                    name,
                                    LocalDate.ofEpochDay(day),
                                    ExecutionId.UPGRADE,
                                    names.accounts().name(account),
                                    Side.BUY),
                            new Kept.Upgrade(timeNs));
                }
            }
        }
    }

    /** Drops the oldest trade date if there is one too many, and returns it. */
    public @Nullable LocalDate dropSurplusDate() {
        if (dates.size() <= ExecutionId.KEPT_TRADE_DATES) {
            return null;
        }
        var oldest = dates.pollFirstEntry();
        oldest.getValue().release();
        accounts.remove(oldest.getKey());
        return LocalDate.ofEpochDay(oldest.getKey());
    }

    public void dropSource(int source) {
        KeyedLog log = logs.remove((long) ~source);
        if (log != null) {
            log.release();
        }
    }

    private long logKey(ReportId id) {
        return switch (id) {
            case ExecutionId text -> text.tradeDate().toEpochDay();
            case NumberedId number -> ~names.sources().id(number.source());
        };
    }

    private KeyedLog open(long key) {
        return logs.computeIfAbsent(key, _ -> new KeyedLog(spill));
    }

    @Override
    public Items freeze() {
        record Frozen(long key, Items pages) {}
        NavigableMap<Integer, Frozen> byFirstItem = new TreeMap<>();
        int count = 0;
        for (var log : logs.entrySet()) {
            Items pages = log.getValue().freeze();
            byFirstItem.put(count, new Frozen(log.getKey(), pages));
            count += pages.count();
        }
        return new Items(
                count,
                (out, item) -> {
                    var found = byFirstItem.floorEntry(item);
                    Frozen log = found.getValue();
                    log.pages.writer().accept(out.signed(log.key), item - found.getKey());
                },
                () -> byFirstItem.values().forEach(log -> log.pages.release().run()));
    }

    @Override
    public void restore(ByteReader item) {
        long logKey = item.signed();
        open(logKey).restore(item, key -> noteAccount(logKey, key));
    }
}
