package org.shortfall.protocol.wire;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.model.Reason;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.ReasonCodec;

/**
 * Codes lists of reasons, on one thread. Many answers share each reason, so it is spelled out once and then given by number. The numbers
 * hold for one message, or from one {@link Response.ReasonsRenumbered} to the next.
 */
public final class ReasonLists {
    // These bound what a connection keeps.
    private static final int MOST_OBJECTS = 1 << 14;
    private static final int MOST_SPELLED_BYTES = 1 << 20;

    private final Map<Reason, Integer> written = new HashMap<>();
    private final List<Reason> read = new ArrayList<>();
    /** A reason's hash reads all its strings, which are seldom in the cache. */
    private final IdentityHashMap<Reason, Integer> writtenObjects = new IdentityHashMap<>(0);

    private long spelledBytes;

    /** Whether the writer should start again with a new one. */
    public boolean isFull() {
        return writtenObjects.size() >= MOST_OBJECTS || spelledBytes >= MOST_SPELLED_BYTES;
    }

    public boolean hasReadAny() {
        return !read.isEmpty();
    }

    void write(List<Reason> reasons, ByteWriter out) {
        out.varint(reasons.size());
        for (int i = 0; i < reasons.size(); i++) {
            Integer known = writtenObjects.get(reasons.get(i));
            if (known == null) {
                writeNewObject(reasons.get(i), out);
            } else {
                out.varint(known);
            }
        }
    }

    private void writeNewObject(Reason reason, ByteWriter out) {
        int next = written.size();
        Integer number = written.computeIfAbsent(reason, _ -> next);
        writtenObjects.put(reason, number);
        out.varint(number);
        if (number == next) {
            int from = out.size();
            spelledBytes += ReasonCodec.write(reason, out).size() - from;
        }
    }

    List<Reason> read(ByteReader in) {
        Reason[] reasons = new Reason[in.count("the number of reasons", in.remaining())];
        for (int i = 0; i < reasons.length; i++) {
            int number = in.count("a reason's number", read.size());
            if (number == read.size()) {
                read.add(ReasonCodec.read(in));
            }
            reasons[i] = read.get(number);
        }
        return List.of(reasons);
    }
}
