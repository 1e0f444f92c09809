package org.shortfall.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.shortfall.protocol.Parcel;

/** Parcels in order for each origin. Origins get equal shares of bytes, so one site's flood delays only that site. */
final class FairQueue {
    private static final Comparator<Line> LEAST_SERVED = Comparator.comparingLong(line -> line.servedBytes);

    private final List<Line> lines = new ArrayList<>();
    private long sizeBytes;
    private long leastServedBytes;

    private static final class Line {
        final long origin;
        final TreeMap<Long, Parcel> byRequest = new TreeMap<>();
        long servedBytes;

        Line(long origin, long servedBytes) {
            this.origin = origin;
            this.servedBytes = servedBytes;
        }
    }

    boolean isEmpty() {
        return lines.isEmpty();
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** A parcel that is sent again takes its own place, once. */
    void add(Parcel parcel) {
        if (lineOf(parcel.origin()).byRequest.putIfAbsent(parcel.request(), parcel) == null) {
            sizeBytes += parcel.sizeBytes();
        }
    }

    Parcel remove() {
        Line line = Collections.min(lines, LEAST_SERVED);
        Parcel parcel = line.byRequest.pollFirstEntry().getValue();
        leastServedBytes = line.servedBytes;
        line.servedBytes += parcel.sizeBytes();
        sizeBytes -= parcel.sizeBytes();
        if (line.byRequest.isEmpty()) {
            lines.remove(line);
        }
        return parcel;
    }

    void clear() {
        lines.clear();
        sizeBytes = 0;
    }

    private Line lineOf(long origin) {
        for (Line line : lines) {
            if (line.origin == origin) {
                return line;
            }
        }
        lines.add(new Line(origin, leastServedBytes));
        return lines.getLast();
    }
}
