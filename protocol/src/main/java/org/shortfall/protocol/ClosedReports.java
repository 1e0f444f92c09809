package org.shortfall.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.shortfall.model.Limits;

/**
 * Another shard has booked or dismissed these rejected reports, which named no account.
 *
 * @param positions those at which the shard that journals this had raised its own doubts about them
 */
public record ClosedReports(List<Long> positions) implements Body {
    public static final int MOST_REPORTS = 256;

    public ClosedReports {
        Limits.whole("the number of reports", positions.size(), 0, MOST_REPORTS);
        positions = List.copyOf(positions);
    }

    @Override
    public int inputCount() {
        return 0;
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.u8(CLOSED_REPORTS).varint(positions.size());
        positions.forEach(out::i64);
    }

    static ClosedReports read(ByteReader in) {
        return new ClosedReports(Stream.generate(in::i64)
                .limit(in.count("the number of reports", MOST_REPORTS))
                .toList());
    }
}
