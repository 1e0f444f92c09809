package org.shortfall.ledger.reports;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.storage.identities.IdentityStore;
import org.shortfall.storage.identities.KeyedLog;

/** The reports of one trade date or numbered source, and for a date the accounts that each source has reported on. */
final class ReportLog {
    /** Each execution is looked for under every one, so a sender that names a source for each row must not make them many. */
    private static final int MOST_COMPARED_SOURCES = 64;

    private static final int[] NONE = {};

    final KeyedLog records;
    private @Nullable BitSet[] accountsBySource = {};

    /** The same by account, in ascending order. */
    private final Int2ObjectHashMap<int[]> sourcesByAccount = new Int2ObjectHashMap<>();

    ReportLog(KeyedLog records) {
        this.records = records;
    }

    void noteAccount(int source, int account) {
        BitSet accounts = ensure(source);
        if (!accounts.get(account)) {
            accounts.set(account);
            sourcesByAccount.put(
                    account,
                    IntStream.concat(IntStream.of(sourcesOf(account)), IntStream.of(source))
                            .sorted()
                            .limit(MOST_COMPARED_SOURCES)
                            .toArray());
        }
    }

    /** The oldest of the sources that have reported on the account. The array is not to be changed. */
    int[] sourcesOf(int account) {
        return sourcesByAccount.getOrDefault(account, NONE);
    }

    /** A text identity's key begins with its source and its account. */
    void noteAccount(byte[] key) {
        ByteReader in = new ByteReader(key);
        noteAccount((int) in.varint(), (int) in.varint());
    }

    /** In ascending order. */
    int[] sources() {
        return IntStream.range(0, accountsBySource.length)
                .filter(source -> accountsBySource[source] != null)
                .toArray();
    }

    BitSet accountsOf(int source) {
        BitSet accounts = source >= 0 && source < accountsBySource.length ? accountsBySource[source] : null;
        return accounts == null ? new BitSet() : accounts;
    }

    /** What a snapshot has in place of the sealed segments, or nothing if there are none. */
    byte[] nameSegments(long logKey) {
        KeyedLog.Frozen frozen = records.freeze();
        ByteWriter out = new ByteWriter();
        if (frozen.digests().length > 0) {
            out.signed(logKey).varint(frozen.segmentPages()).varint(frozen.digests().length);
            Arrays.stream(frozen.digests()).forEach(out::i64);
            for (int source : sources()) {
                out.varint(source).bytes(accountsOf(source).toByteArray());
            }
        }
        return out.toArray();
    }

    /** Reads the rest of {@link #nameSegments}. */
    static ReportLog ofSegments(long logKey, ByteReader in, IdentityStore store) {
        int segmentPages = (int) in.varint();
        long[] digests = LongStream.generate(in::i64).limit(in.varint()).toArray();
        ReportLog log = new ReportLog(store.restore(logKey, segmentPages, digests));
        while (in.remaining() > 0) {
            int source = (int) in.varint();
            BitSet.valueOf(in.bytes()).stream().forEach(account -> log.noteAccount(source, account));
        }
        return log;
    }

    private BitSet ensure(int source) {
        if (source >= accountsBySource.length) {
            accountsBySource = Arrays.copyOf(accountsBySource, 2 * source + 1);
        }
        BitSet accounts = accountsBySource[source];
        if (accounts == null) {
            accounts = new BitSet();
            accountsBySource[source] = accounts;
        }
        return accounts;
    }
}
