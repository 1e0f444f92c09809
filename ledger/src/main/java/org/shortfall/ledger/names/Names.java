package org.shortfall.ledger.names;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.protocol.ByteReader;

/** A table of names, numbered in journal order. The apply thread writes it, and any thread may read it. */
public sealed class Names permits InstrumentNames {
    public static final int UNKNOWN = -1;

    private final Map<String, Integer> ids = new ConcurrentHashMap<>();
    /** Null where a name has been forgotten. */
    private volatile @Nullable String[] names = new String[16];

    /** Whether a snapshot may still be reading that array. */
    private boolean lent;

    private volatile int size;

    /** The name's id, or {@link #UNKNOWN}. */
    public int id(String name) {
        return ids.getOrDefault(name, UNKNOWN);
    }

    public String name(int id) {
        Objects.checkIndex(id, size);
        return Objects.requireNonNullElse(names[id], Instrument.FORGOTTEN);
    }

    public int size() {
        return size;
    }

    /** Refuses a name that a snapshot could not give back as it was. */
    public int intern(String name) {
        int id = id(name);
        if (id != UNKNOWN) {
            return id;
        }
        requireStorable(name);
        return append(name);
    }

    private int append(@Nullable String name) {
        int id = size;
        if (id == names.length) {
            names = Arrays.copyOf(names, 2 * id);
        }
        names[id] = name;
        size = id + 1;
        if (name != null) {
            ids.put(name, id);
        }
        return id;
    }

    /** Gives an id that nothing uses any more to a new name. A snapshot under way keeps the old one. */
    public void replace(int id, String name) {
        requireStorable(name);
        forget(id);
        names[id] = name;
        ids.put(name, id);
    }

    /** Leaves the id with no name. */
    void forget(int id) {
        if (lent) {
            names = names.clone();
            lent = false;
        }
        ids.remove(name(id), id);
        names[id] = null;
    }

    public boolean isForgotten(int id) {
        return id < size && names[id] == null;
    }

    private static void requireStorable(String name) {
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(name)) {
            throw new InvalidInputException("a name is not valid Unicode");
        }
    }

    public Section section() {
        return new Section() {
            @Override
            public Items freeze() {
                @Nullable String[] frozen = names;
                lent = true;
                return new Items(size, (out, id) -> {
                    out.varint(id);
                    if (frozen[id] != null) {
                        out.string(frozen[id]);
                    }
                });
            }

            @Override
            public void restore(ByteReader item) {
                long id = item.varint();
                if ((item.remaining() == 0 ? append(null) : intern(item.string())) != id) {
                    throw new InvalidInputException("the snapshot's name " + id + " is out of place");
                }
            }
        };
    }
}
