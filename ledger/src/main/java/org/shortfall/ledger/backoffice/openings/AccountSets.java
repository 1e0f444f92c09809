package org.shortfall.ledger.backoffice.openings;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.roaringbitmap.IntConsumer;
import org.roaringbitmap.RoaringBitmap;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;

/** A set of accounts for each instrument. Freezing copies no set: one is copied when it next changes. */
public final class AccountSets implements Section {
    private final Map<Integer, RoaringBitmap> byInstrument = new HashMap<>();

    /** The instruments whose sets no snapshot is reading. */
    private final BitSet writable = new BitSet();

    void add(int instrument, int account) {
        if (!writable.get(instrument)) {
            writable.set(instrument);
            byInstrument.compute(instrument, (_, old) -> old == null ? new RoaringBitmap() : old.clone());
        }
        Objects.requireNonNull(byInstrument.get(instrument)).add(account);
    }

    boolean contains(int instrument, int account) {
        RoaringBitmap accounts = byInstrument.get(instrument);
        return accounts != null && accounts.contains(account);
    }

    void forEach(int instrument, IntConsumer action) {
        RoaringBitmap accounts = byInstrument.get(instrument);
        if (accounts != null) {
            accounts.forEach(action);
        }
    }

    @Override
    public Items freeze() {
        writable.clear();
        List<Map.Entry<Integer, RoaringBitmap>> frozen =
                byInstrument.entrySet().stream().map(Map.Entry::copyOf).toList();
        return Items.of(frozen, (each, out) -> {
            out.varint(each.getKey()).varint(each.getValue().getCardinality());
            int previous = 0;
            for (int account : each.getValue().toArray()) {
                out.varint(account - previous);
                previous = account;
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        int instrument = (int) item.varint();
        int account = 0;
        for (long left = item.varint(); left > 0; left--) {
            account += (int) item.varint();
            add(instrument, account);
        }
    }
}
