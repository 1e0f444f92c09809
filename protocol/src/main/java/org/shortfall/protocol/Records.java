package org.shortfall.protocol;

import java.util.List;
import org.shortfall.model.Input;
import org.shortfall.model.Limits;

/**
 * Inputs other than fills and opening positions.
 *
 * @param requestId random, and the same on every retry, so that a delayed copy can't undo a later change of terms
 */
public record Records(long requestId, List<Input> inputs) implements Body {
    public static final int MAX_INPUTS = 1024;

    public Records {
        Limits.whole("the number of records in a batch", inputs.size(), 0, MAX_INPUTS);
        inputs = List.copyOf(inputs);
    }

    @Override
    public int inputCount() {
        return inputs.size();
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.u8(RECORDS).i64(requestId).bytes(Smile.encode(inputs.toArray(Input[]::new)));
    }

    static Records read(ByteReader in) {
        return new Records(in.i64(), Smile.decodeList(in.bytes(), Input.class));
    }
}
