package org.shortfall.prices;

import java.util.BitSet;
import java.util.List;
import org.shortfall.model.InvalidInputException;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;
import org.shortfall.protocol.Watermark;

/** What desks send each other. Any may be lost, repeated or late. A changed layout takes a new code. */
sealed interface PeerMessage {
    int PING = 1;
    int PONG = 2;
    int RESEND = 4;
    int RELAY = 5;
    int LATE_RELAY = 6;
    int OFFER = 7;
    int WANTED = 8;
    int OMITTED = 12;
    int DISPUTED = 13;
    int OUTDATED = 14;
    int COPIES = 15;
    int DOUBTED = 16;
    int PLACED = 17;

    record Ping(long boot, long sentAtNs) implements PeerMessage {}

    /** The offsets turn the sender's monotonic time into its wall time: see {@link AnchoredClock}. */
    record Pong(long boot, Ping ping, long monotonicNs, long anchorNs, long wallOffsetNs, long epochIntervalNs)
            implements PeerMessage {
        long lateOffsetNs() {
            return Math.max(anchorNs, wallOffsetNs);
        }
    }

    /** A message that brings marks. Until version 8 is active it is sent by itself, and after that in a {@link Placed}. */
    sealed interface WithMarks extends PeerMessage {
        Marks marks();
    }

    /** Marks with the progress of the site that sends them. */
    record Placed(Progress progress, WithMarks relay) implements PeerMessage {}

    /**
     * Marks that the journal still lacks after the grace period, sent to the leader.
     *
     * @param needsFrom every mark that the watermarks and mentions cover is committed, or is in a relay numbered from
     *     here to this one
     */
    record Relay(
            long boot, long number, long needsFrom, Marks marks, List<Watermark> watermarks, List<Mentions> mentions)
            implements WithMarks {}

    /** Late ticks, which can't wait for the next {@link Relay}. */
    record LateRelay(Marks marks) implements WithMarks {}

    /** A relay that this one needs did not arrive before it. */
    record Resend(long number) implements PeerMessage {}

    /** Watermarks that a follower had a while ago, and that the leader's own feeds should therefore have reached. */
    record Offer(List<Watermark> watermarks) implements PeerMessage {}

    /** The leader's reply to an {@link Offer}, if it is behind: a mask of the feeds to relay without waiting. */
    record Wanted(long feeds) implements PeerMessage {}

    /** A mask of the feeds that are live at the sender's site, and their instruments that its latest images lack. */
    record Omitted(long liveFeeds, BitSet instruments) implements PeerMessage {
        boolean isLive(int feed) {
            return (liveFeeds & 1L << feed) != 0;
        }
    }

    /** Ticks that the sender would take for corrections of the journal's, although it has not seen the feed replace those. */
    record Disputed(long number, String feed, Marks ticks) implements PeerMessage {}

    /** The reply to {@link Disputed}: the instruments whose ticks are older than the sender's own. */
    record Outdated(long number, BitSet instruments) implements PeerMessage {}

    /** Masks of the feeds whose copies at the sender's site are live and whole, and of those that lose ticks. */
    record Copies(long whole, long lossy) implements PeerMessage {}

    /** Marks of the journal that an image at the sender's site contradicts, sent to the leader. */
    record Doubted(Marks marks) implements PeerMessage {}

    default byte[] encode() {
        ByteWriter out = new ByteWriter();
        writeTo(out);
        return out.toArray();
    }

    private void writeTo(ByteWriter out) {
        switch (this) {
            case Placed placed -> {
                placed.progress.writeTo(out.u8(PLACED));
                ((PeerMessage) placed.relay).writeTo(out);
            }
            case Ping ping -> out.u8(PING).i64(ping.boot).i64(ping.sentAtNs);
            case Pong pong ->
                out.u8(PONG)
                        .i64(pong.boot)
                        .i64(pong.ping.boot)
                        .i64(pong.ping.sentAtNs)
                        .i64(pong.monotonicNs)
                        .i64(pong.anchorNs)
                        .i64(pong.wallOffsetNs)
                        .varint(pong.epochIntervalNs);
            case Relay relay -> {
                out.u8(RELAY).i64(relay.boot).varint(relay.number).varint(relay.needsFrom);
                relay.marks.writeTo(out);
                Watermark.writeAll(relay.watermarks, 0, 0, out);
                Mentions.writeAll(relay.mentions, out);
            }
            case LateRelay late -> late.marks.writeTo(out.u8(LATE_RELAY));
            case Offer offer -> Watermark.writeAll(offer.watermarks, 0, 0, out.u8(OFFER));
            case Wanted wanted -> out.u8(WANTED).i64(wanted.feeds);
            case Omitted omitted -> out.u8(OMITTED).i64(omitted.liveFeeds).bytes(omitted.instruments.toByteArray());
            case Disputed disputed ->
                disputed.ticks.writeTo(out.u8(DISPUTED).i64(disputed.number).string(disputed.feed));
            case Outdated outdated -> out.u8(OUTDATED).i64(outdated.number).bytes(outdated.instruments.toByteArray());
            case Copies copies -> out.u8(COPIES).i64(copies.whole).i64(copies.lossy);
            case Doubted doubted -> doubted.marks.writeTo(out.u8(DOUBTED));
            case Resend resend -> out.u8(RESEND).varint(resend.number);
        }
    }

    static PeerMessage decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        int code = in.u8();
        PeerMessage message = switch (code) {
            case PING -> new Ping(in.i64(), in.i64());
            case PONG -> new Pong(in.i64(), new Ping(in.i64(), in.i64()), in.i64(), in.i64(), in.i64(), in.varint());
            case PLACED -> new Placed(Progress.read(in), readWithMarks(in.u8(), in));
            case OFFER -> new Offer(Watermark.readAll(0, 0, in));
            case WANTED -> new Wanted(in.i64());
            case OMITTED -> new Omitted(in.i64(), BitSet.valueOf(in.bytes()));
            case DISPUTED -> new Disputed(in.i64(), in.string(), Marks.read(in));
            case OUTDATED -> new Outdated(in.i64(), BitSet.valueOf(in.bytes()));
            case COPIES -> new Copies(in.i64(), in.i64());
            case DOUBTED -> new Doubted(Marks.read(in));
            case RESEND -> new Resend(in.varint());
            default -> readWithMarks(code, in);
        };
        in.expectEnd();
        return message;
    }

    private static WithMarks readWithMarks(int code, ByteReader in) {
        return switch (code) {
            case RELAY ->
                new Relay(
                        in.i64(),
                        in.varint(),
                        in.varint(),
                        Marks.read(in),
                        Watermark.readAll(0, 0, in),
                        Mentions.readAll(in));
            case LATE_RELAY -> new LateRelay(Marks.read(in));
            default -> throw new InvalidInputException("a peer's price message has the unknown code " + code);
        };
    }
}
