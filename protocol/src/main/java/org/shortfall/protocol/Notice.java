package org.shortfall.protocol;

import java.util.List;

/**
 * Asks the deciding shard to open or close its notice that it may accept firm-wide inputs. While the notice is closed, the other
 * shards know that they lack none, even if the deciding shard is silent.
 *
 * @param lastUse for {@link Kind#CLOSE}, a number that rises with each use of the notice, as the sender saw it. A later use keeps the notice open
 */
public record Notice(Kind kind, long lastUse) implements Body {
    /** The reason for refusing an input that reached the journal after the notice had closed. Its sender may send it again. */
    public static final String LAPSED =
            "it was held up for longer than the other shards were told to expect it: send it again";

    public static final Notice OPEN = new Notice(Kind.OPEN, 0);
    public static final Notice ATTESTED = new Notice(Kind.ATTESTED, 0);

    private static final List<Kind> BY_CODE = List.of(Kind.OPEN, Kind.ATTESTED, Kind.CLOSE);

    public enum Kind {
        /** Inputs may follow once every shard has taken the notice. */
        OPEN,
        /** Inputs may follow at once, as an operator vouches that each shard which can't be reached is down. */
        ATTESTED,
        CLOSE
    }

    @Override
    public int inputCount() {
        return 0;
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.u8(NOTICE).varint(BY_CODE.indexOf(kind)).varint(lastUse);
    }

    static Notice read(ByteReader in) {
        return new Notice(BY_CODE.get(in.count("a notice's kind", BY_CODE.size() - 1)), in.varint());
    }
}
