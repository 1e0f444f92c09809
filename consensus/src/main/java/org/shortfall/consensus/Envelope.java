package org.shortfall.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.shortfall.consensus.Message.Ack;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.Message.Chunk;
import org.shortfall.consensus.Message.ChunkRequest;
import org.shortfall.consensus.Message.Heartbeat;
import org.shortfall.consensus.Message.Hello;
import org.shortfall.consensus.Message.HistoryQuery;
import org.shortfall.consensus.Message.HistoryReply;
import org.shortfall.consensus.Message.NewEra;
import org.shortfall.consensus.Message.Notice;
import org.shortfall.consensus.Message.PreVote;
import org.shortfall.consensus.Message.Provenance;
import org.shortfall.consensus.Message.SnapshotOffer;
import org.shortfall.consensus.Message.SnapshotWanted;
import org.shortfall.consensus.Message.Stage;
import org.shortfall.consensus.Message.Vote;

/**
 * A message as it is on the wire. The first byte holds the format's version and the message's kind.
 *
 * @param linkId names the boots of both sender and recipient
 */
record Envelope(long linkId, long term, Message message) {
    private static final int VERSION = 2;

    List<byte[]> encode() {
        WireWriter out = switch (message) {
            case Hello m -> writeHello(m);
            case PreVote m ->
                head(1).numbers(m.forTerm(), m.logEnd().term(), m.logEnd().index())
                        .choice(m.trust())
                        .flag(m.standing())
                        .flag(m.willing());
            case Vote m ->
                head(2).numbers(m.logEnd().term(), m.logEnd().index(), m.commitIndex())
                        .choice(m.trust());
            case Append m -> writeAppend(head(3), m);
            case Notice m -> head(4).numbers(m.commitIndex(), m.durableIndex());
            case Heartbeat m ->
                head(5).numbers(m.notice().commitIndex(), m.notice().durableIndex())
                        .numbers(m.barrierIndex(), m.stamp(), m.echoedStamp(), m.readIndex());
            case SnapshotOffer(Snapshot snapshot, long baseIndex) ->
                head(6).numbers(
                                snapshot.index(),
                                snapshot.term(),
                                snapshot.position(),
                                snapshot.sizeBytes(),
                                baseIndex);
            case Ack m ->
                head(7).numbers(m.stamp(), m.echoedStamp(), m.matchIndex(), m.durableIndex(), m.gapEnd(), m.pass())
                        .choice(m.stage())
                        .flag(m.wantsReply());
            case ChunkRequest m -> head(8).numbers(m.snapshotIndex(), m.offset(), m.length());
            case SnapshotWanted m -> head(10).numbers(m.afterIndex());
            case HistoryQuery(LogEnd committed) -> head(11).numbers(committed.term(), committed.index());
            case HistoryReply m -> head(12).flag(m.shared());
            case NewEra _ -> head(13);
            case Chunk m -> head(9).numbers(m.snapshotIndex(), m.offset()).bytes(m.bytes());
        };
        return out.parts();
    }

    static Envelope decode(ByteBuffer bytes) {
        WireReader in = new WireReader(bytes, "sequencer message");
        int kind = in.kind(VERSION);
        return in.finish(new Envelope(in.id(), in.number(), readMessage(kind, in)));
    }

    private WireWriter head(int kind) {
        return new WireWriter(VERSION).kind(kind).id(linkId).numbers(term);
    }

    private WireWriter writeHello(Hello hello) {
        Provenance provenance = hello.provenance();
        WireWriter out = head(provenance == null ? 0 : 14)
                .id(hello.boot())
                .id(hello.nonce())
                .id(hello.echoedNonce())
                .flag(hello.asking())
                .choice(hello.trust())
                .flag(hello.able());
        writePairState(out, hello.pairState());
        return provenance == null
                ? out
                : provenance
                        .fences()
                        .writeTo(out)
                        .numbers(provenance.logEra())
                        .flag(provenance.settled())
                        .flag(provenance.synced());
    }

    private static WireWriter writePairState(WireWriter out, PairState pairState) {
        LogEnd offer = pairState.offer();
        out.numbers(pairState.serial()).flag(offer != null);
        if (offer != null) {
            out.numbers(offer.term(), offer.index());
        }
        return out.numbers(pairState.seenSerial())
                .flag(pairState.vouches())
                .flag(pairState.leavesOut())
                .flag(pairState.missesThird());
    }

    private static WireWriter writeAppend(WireWriter out, Append append) {
        out.numbers(append.previous().term(), append.previous().index(), append.commitIndex(), append.pass());
        for (Entry entry : append.entries()) {
            out.numbers(entry.term()).bytes(entry.payload());
        }
        return out;
    }

    private static Message readMessage(int kind, WireReader in) {
        return switch (kind) {
            case 0, 14 ->
                new Hello(
                        in.id(),
                        in.id(),
                        in.id(),
                        in.flag(),
                        in.choice(Trust.values()),
                        in.flag(),
                        readPairState(in),
                        kind == 0 ? null : new Provenance(Fences.read(in), in.number(), in.flag(), in.flag()));
            case 1 -> new PreVote(in.number(), readLogEnd(in), in.choice(Trust.values()), in.flag(), in.flag());
            case 2 -> new Vote(readLogEnd(in), in.number(), in.choice(Trust.values()));
            case 3 -> readAppend(in);
            case 4 -> readNotice(in);
            case 5 -> new Heartbeat(readNotice(in), in.number(), in.number(), in.number(), in.number());
            case 6 -> new SnapshotOffer(new Snapshot(in.number(), in.number(), in.number(), in.number()), in.number());
            case 7 ->
                new Ack(
                        in.number(),
                        in.number(),
                        in.number(),
                        in.number(),
                        in.number(),
                        in.number(),
                        in.choice(Stage.values()),
                        in.flag());
            case 8 -> new ChunkRequest(in.number(), in.number(), in.number());
            case 9 -> new Chunk(in.number(), in.number(), in.bytes());
            case 10 -> new SnapshotWanted(in.number());
            case 11 -> new HistoryQuery(readLogEnd(in));
            case 12 -> new HistoryReply(in.flag());
            case 13 -> new NewEra();
            default -> throw in.malformed("unknown kind " + kind);
        };
    }

    private static PairState readPairState(WireReader in) {
        return new PairState(
                in.number(), in.flag() ? readLogEnd(in) : null, in.number(), in.flag(), in.flag(), in.flag());
    }

    private static LogEnd readLogEnd(WireReader in) {
        return new LogEnd(in.number(), in.number());
    }

    private static Notice readNotice(WireReader in) {
        return new Notice(in.number(), in.number());
    }

    private static Append readAppend(WireReader in) {
        LogEnd previous = readLogEnd(in);
        long commitIndex = in.number();
        long pass = in.number();
        List<Entry> entries = new ArrayList<>();
        while (in.hasMore()) {
            entries.add(new Entry(previous.index() + entries.size() + 1, in.number(), in.bytes()));
        }
        return new Append(previous, commitIndex, pass, entries);
    }
}
