package org.shortfall.harness.results;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A distribution of waits, to the microsecond and within 1%. */
public final class Waits {
    private final Histogram microseconds;

    public Waits() {
        this(new Histogram(2));
    }

    private Waits(Histogram microseconds) {
        this.microseconds = microseconds;
        microseconds.setAutoResize(true);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Waits decode(byte[] bytes) throws DataFormatException {
        return new Waits(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
    }

    @JsonValue
    byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(microseconds.getNeededByteBufferCapacity());
        int length = microseconds.encodeIntoCompressedByteBuffer(buffer);
        return Arrays.copyOf(buffer.array(), length);
    }

    public void record(long waitNs) {
        microseconds.recordValue(Math.max(0, waitNs / 1_000));
    }

    public void add(Waits other) {
        microseconds.add(other.microseconds);
    }

    public long count() {
        return microseconds.getTotalCount();
    }

    /** The longest wait at 100. */
    public double percentileMs(double percentile) {
        return microseconds.getValueAtPercentile(percentile) / 1_000.0;
    }
}
