package org.shortfall.ledger;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** An append-only table of names, numbered in journal order. The front writes it, and any thread may read it. */
public final class Names {
    public static final int UNKNOWN = -1;

    private final Map<String, Integer> ids = new ConcurrentHashMap<>();
    private volatile String[] names = new String[16];
    private volatile int size;

    /** The name's id, or {@link #UNKNOWN}. */
    public int id(String name) {
        return ids.getOrDefault(name, UNKNOWN);
    }

    public String name(int id) {
        Objects.checkIndex(id, size);
        return names[id];
    }

    public int size() {
        return size;
    }

    int intern(String name) {
        int id = id(name);
        if (id != UNKNOWN) {
            return id;
        }
        id = size;
        if (id == names.length) {
            names = Arrays.copyOf(names, 2 * id);
        }
        names[id] = name;
        size = id + 1;
        ids.put(name, id);
        return id;
    }
}
