package org.shortfall.consensus;

import java.util.List;
import java.util.stream.Stream;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.Message.FromLeader;

/** The messages that only nine voters exchange. */
sealed interface SiteMessage extends Message {
    /** Counts towards the recipient's term floor. A voter with a standing pledge sends none, since its term is lower than its vote's. */
    record FloorReport(Trust trust, SiteMode mode) implements SiteMessage {}

    /** How far the verified disks at the leader's site have come, in the order of their voters' numbers. */
    record SiteNotice(List<Long> durableIndexes) implements SiteMessage, FromLeader {}

    /** A verified witness tells its own site's replica how much of this term's log is on its disk. */
    record SiteAck(long durableIndex) implements SiteMessage {}

    /** A replica's latest durable snapshot. A witness is told of none while the replica lacks files that go with it. */
    record SnapshotReport(Snapshot snapshot) implements SiteMessage {}

    /** A replica asks its witnesses to tell the leader that they still follow it. */
    record SitePoll(long stamp) implements SiteMessage {}

    /** The sender, a verified witness, followed this leader after that stamp of that boot of its replica. */
    record PollEcho(long replicaBoot, long stamp) implements SiteMessage {}

    /** An operator has attested the sender, which is the recipient's replica. See {@link Attestations}. */
    record Attestation(long id, boolean isRecovery, LogEnd logEnd) implements SiteMessage {}

    /** Asks a witness for its committed entries after this index. See {@link StoredEntries}. */
    record EntriesWanted(long afterIndex) implements SiteMessage {}

    /** The first of those entries. */
    record Stored(Append append) implements SiteMessage {}

    /** The witness lacks them, as its log begins here. */
    record LogStart(Snapshot start) implements SiteMessage {}

    /** One recipient of a {@link Relay}, with what differs between the recipients' copies. */
    record Addressee(int voter, long linkId, long pass) {}

    /** Entries for several voters at the recipient's site, itself among them. */
    record Relay(List<Addressee> addressees, Append append) implements SiteMessage {}

    /** The leader's message to the recipient, passed on by another voter at its site. */
    record Relayed(int leader, long linkId, long term, Append append) implements SiteMessage {}

    @Override
    default boolean urgent() {
        return !(this instanceof SiteNotice
                || this instanceof Relay
                || this instanceof Relayed
                || this instanceof Stored);
    }

    default WireWriter writeTo(WireWriter out) {
        return switch (this) {
            case FloorReport m -> m.mode().writeTo(out.numbers(0).choice(m.trust()));
            case SiteNotice m -> {
                m.durableIndexes().forEach(out.numbers(1)::numbers);
                yield out;
            }
            case SnapshotReport(Snapshot file) -> writeSnapshot(out.numbers(5), file);
            case EntriesWanted m -> out.numbers(9, m.afterIndex());
            case Stored m -> Envelope.writeAppend(out.numbers(10), m.append());
            case LogStart m -> writeSnapshot(out.numbers(11), m.start());
            case SitePoll m -> out.numbers(6, m.stamp());
            case PollEcho m -> out.numbers(7).id(m.replicaBoot()).numbers(m.stamp());
            case Attestation m ->
                out.numbers(8)
                        .id(m.id())
                        .flag(m.isRecovery())
                        .numbers(m.logEnd().term(), m.logEnd().index());
            case SiteAck m -> out.numbers(2, m.durableIndex());
            case Relay m -> {
                out.numbers(3, m.addressees().size());
                m.addressees()
                        .forEach(to -> out.numbers(to.voter()).id(to.linkId()).numbers(to.pass()));
                yield Envelope.writeAppend(out, m.append());
            }
            case Relayed m ->
                Envelope.writeAppend(out.numbers(4, m.leader()).id(m.linkId()).numbers(m.term()), m.append());
        };
    }

    static SiteMessage read(WireReader in) {
        return switch (in.numberBelow(12)) {
            case 0 -> new FloorReport(in.choice(Trust.values()), SiteMode.read(in));
            case 1 ->
                new SiteNotice(Stream.generate(in::number)
                        .limit(Quorum.VOTERS_AT_A_SITE)
                        .toList());
            case 2 -> new SiteAck(in.number());
            case 3 ->
                new Relay(
                        Stream.generate(() -> new Addressee(in.numberBelow(Quorum.NINE), in.id(), in.number()))
                                .limit(in.numberBelow(Quorum.VOTERS_AT_A_SITE + 1))
                                .toList(),
                        Envelope.readAppend(in));
            case 4 -> new Relayed(in.numberBelow(Quorum.NINE), in.id(), in.number(), Envelope.readAppend(in));
            case 5 -> new SnapshotReport(readSnapshot(in));
            case 6 -> new SitePoll(in.number());
            case 7 -> new PollEcho(in.id(), in.number());
            case 8 -> new Attestation(in.id(), in.flag(), new LogEnd(in.number(), in.number()));
            case 9 -> new EntriesWanted(in.number());
            case 10 -> new Stored(Envelope.readAppend(in));
            default -> new LogStart(readSnapshot(in));
        };
    }

    private static WireWriter writeSnapshot(WireWriter out, Snapshot file) {
        return file.mode().writeTo(out.numbers(file.index(), file.term(), file.position(), file.sizeBytes()));
    }

    private static Snapshot readSnapshot(WireReader in) {
        return new Snapshot(in.number(), in.number(), in.number(), in.number(), SiteMode.read(in));
    }
}
