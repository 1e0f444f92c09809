package org.shortfall.consensus;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A record of the on-disk log. Its first byte holds the format's version and the record's kind. */
sealed interface LogRecord {
    int VERSION = 1;
    int APPENDED = 0;
    int HARD_STATE = 1;
    int COMMIT_MARK = 2;
    int RESET = 3;
    int FENCED_HARD_STATE = 4;
    int APPENDED_MODE = 5;

    /** An entry, which replaces any at or after its index, and the commit index known when it was written. */
    record Appended(Entry entry, long commitIndex) implements LogRecord {}

    /** There is no vote here, because a node never votes in a term that it reached before it started. */
    record HardState(long term, boolean damaged, @Nullable Fences fences) implements LogRecord {
        HardState(long term, boolean damaged) {
            this(term, damaged, null);
        }
    }

    record CommitMark(long commitIndex) implements LogRecord {}

    /** The log now ends at this committed index, which a snapshot or earlier records cover. */
    record Reset(long index) implements LogRecord {}

    default byte[] encode() {
        WireWriter out = new WireWriter(VERSION);
        return switch (this) {
            case Appended(Entry entry, long commitIndex) -> {
                out.kind(entry.newMode() == null ? APPENDED : APPENDED_MODE)
                        .numbers(entry.index(), entry.term(), commitIndex)
                        .bytes(entry.payload());
                yield (entry.newMode() == null ? out : entry.newMode().writeTo(out)).finish();
            }
            case HardState(long term, boolean damaged, Fences fences) -> {
                out.kind(fences == null ? HARD_STATE : FENCED_HARD_STATE)
                        .numbers(term)
                        .flag(damaged);
                yield (fences == null ? out : fences.writeWitnessesTo(fences.writeTo(out))).finish();
            }
            case CommitMark(long commitIndex) ->
                out.kind(COMMIT_MARK).numbers(commitIndex).finish();
            case Reset(long index) -> out.kind(RESET).numbers(index).finish();
        };
    }

    static LogRecord decode(ByteBuffer bytes) {
        WireReader in = new WireReader(bytes, "log record");
        int kind = in.kind(VERSION);
        return in.finish(
                switch (kind) {
                    case APPENDED, APPENDED_MODE -> {
                        long index = in.number();
                        long term = in.number();
                        long commitIndex = in.number();
                        yield new Appended(
                                new Entry(index, term, in.bytes(), kind == APPENDED_MODE ? SiteMode.read(in) : null),
                                commitIndex);
                    }
                    case HARD_STATE -> new HardState(in.number(), in.flag());
                    case FENCED_HARD_STATE ->
                        new HardState(in.number(), in.flag(), Fences.read(in).withWitnessesFrom(in));
                    case COMMIT_MARK -> new CommitMark(in.number());
                    case RESET -> new Reset(in.number());
                    default -> throw in.malformed("unknown kind " + kind);
                });
    }
}
