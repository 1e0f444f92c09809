package org.shortfall.protocol;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.shortfall.model.Input;
import org.shortfall.model.Limits;
import org.shortfall.model.Version;
import org.shortfall.model.VersionedInputs;

/**
 * Inputs other than fills and opening positions.
 *
 * @param requestId random, and the same on every retry, so that a delayed copy can't undo a later change of terms
 * @param stamp orders the inputs that set a value against those of other calls: see {@link StampRequest}
 * @param toCarry there are other shards, which must get the firm-wide inputs. The node that takes the batch says so
 * @param turnedDown the rows that this node has refused. They keep their places, by which a shard remembers a request
 */
public record Records(long requestId, long stamp, boolean toCarry, List<Input> inputs, BitSet turnedDown)
        implements Body {
    public static final int MAX_INPUTS = 1024;
    public static final long UNSTAMPED = 0;

    /** The reason that a late copy is given. The shard does not keep the first's. */
    public static final String REFUSED_BEFORE = "an earlier copy of it was refused: send it again to learn why";

    public Records(long requestId, List<Input> inputs) {
        this(requestId, UNSTAMPED, false, inputs);
    }

    public Records(long requestId, long stamp, boolean toCarry, List<Input> inputs) {
        this(requestId, stamp, toCarry, inputs, new BitSet());
    }

    public Records {
        Limits.whole("the number of records in a batch", inputs.size(), 0, MAX_INPUTS);
        inputs = List.copyOf(inputs);
    }

    public Records turningDown(BitSet rows) {
        return new Records(requestId, stamp, toCarry, inputs, rows);
    }

    /** The same records without the dispensable fields that this version lacks. */
    public Records asIn(Version version) {
        List<Input> fitted = inputs.stream()
                .map(input -> VersionedInputs.asIn(version, input))
                .toList();
        return new Records(requestId, stamp, toCarry, fitted, turnedDown);
    }

    /** The first version whose journals may hold these records as they are. */
    public Version neededVersion() {
        return inputs.stream()
                .map(VersionedInputs::neededBy)
                .max(Comparator.naturalOrder())
                .orElse(Version.V1);
    }

    @Override
    public int inputCount() {
        return inputs.size();
    }

    @Override
    public void writeTo(ByteWriter out) {
        if (!turnedDown.isEmpty()) {
            out.u8(SIFTED_RECORDS).bytes(turnedDown.toByteArray()).i64(stamp).bool(toCarry);
        } else if (stamp == UNSTAMPED && !toCarry) {
            out.u8(RECORDS);
        } else {
            out.u8(STAMPED_RECORDS).i64(stamp).bool(toCarry);
        }
        out.i64(requestId).bytes(Smile.encode(inputs.toArray(Input[]::new)));
    }

    static Records readSifted(ByteReader in) {
        BitSet turnedDown = BitSet.valueOf(in.bytes());
        return readStamped(in).turningDown(turnedDown);
    }

    static Records readStamped(ByteReader in) {
        long stamp = in.i64();
        boolean toCarry = in.bool();
        Records plain = read(in);
        return new Records(plain.requestId, stamp, toCarry, plain.inputs);
    }

    static Records read(ByteReader in) {
        return new Records(in.i64(), Smile.decodeList(in.bytes(), Input.class));
    }
}
