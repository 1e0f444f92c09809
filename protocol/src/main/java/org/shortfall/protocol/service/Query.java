package org.shortfall.protocol.service;

import com.fasterxml.jackson.databind.type.TypeFactory;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.ActionList;
import org.shortfall.model.Activity;
import org.shortfall.model.Added;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.Limits;
import org.shortfall.model.Movement;
import org.shortfall.model.NumberedId;
import org.shortfall.model.Scope;
import org.shortfall.model.Tag;
import org.shortfall.model.Version;
import org.shortfall.protocol.ClosedReports;
import org.shortfall.protocol.SavedNumbers;
import org.shortfall.protocol.TakenNumbers;
import org.shortfall.protocol.WaitingAccounts;

/** A rare call to one node, answered with an {@code R}. Adding one needs no work on the wire. */
public sealed interface Query<R> {
    /** The {@code R} that the query's record declares. */
    @SuppressWarnings("unchecked")
    default Class<R> resultType() {
        TypeFactory types = TypeFactory.defaultInstance();
        return (Class<R>) types.findTypeParameters(types.constructType(getClass()), Query.class)[0].getRawClass();
    }

    /**
     * A query whose cost grows with an account, the shard or its history. These wait apart from the others, and a client
     * never takes one from a node that failed under it to the next.
     */
    sealed interface Heavy<R> extends Query<R> {}

    /** An operator's command, which needs the admin role. */
    sealed interface Command<R> extends Query<R> {}

    /** The node's own state. */
    record Status() implements Query<NodeStatus> {}

    /** The wall time that the shard's clocks agree on, or zero while they don't. It needs no role. */
    record Time() implements Query<Long> {}

    /** Every account of the shard, at one position. */
    record Export() implements Heavy<Listing> {}

    /**
     * Accounts' positions and cash, at one position, without whatever is dated after a cut-off.
     *
     * @param accounts null for all
     */
    record Holdings(@Nullable List<String> accounts, long cutOffNs) implements Heavy<Inventory> {
        /** Everything that is booked. */
        public static final Holdings ALL = new Holdings(null, Long.MAX_VALUE);
    }

    /**
     * The shard's worst {@code limit} accounts in shortfall, worst first and then by name, at one position.
     *
     * @param within also those whose excess is under this share of their requirement; a {@link Decimals}
     */
    record Shortfalls(int limit, long within) implements Query<Listing> {
        public Shortfalls {
            Limits.decimal("within", within, 0, Limits.MAX_RATE);
        }

        public Shortfalls(int limit) {
            this(limit, 0);
        }
    }

    /** The names of the shard's accounts that a search finds, the best {@code limit}. */
    record AccountNames(NameSearch search, int limit) implements Query<NameSearch.Found> {}

    /** A page each of one account's positions, charges and books: of those that the search finds, the largest first. */
    record Detail(String account, NameSearch search, int offset, int limit) implements Heavy<AccountDetail> {
        /** The {@code limit} largest. */
        public Detail(String account, int limit) {
            this(account, NameSearch.ALL, 0, limit);
        }
    }

    /** Answers as of earlier positions, in the order asked, recomputed in one pass over the node's files. */
    record AsOf(List<AccountAt> wanted) implements Heavy<Listing> {}

    /** Why an account's margin moved between two positions of its shard.
     *
     * @param isUncut asks for every instrument, as a shard does that carries the span on past its fork
     */
    record Why(
            String account,
            long from,
            long to,
            @Added(since = Version.V7) boolean isUncut) implements Heavy<Movement> {
        public Why(String account, long from, long to) {
            this(account, from, to, false);
        }
    }

    /** The last position that was journaled by this time. */
    record PositionAt(long timeNs) implements Heavy<Tag> {}

    /** Every account that the shard had at an earlier position, recomputed from the node's files. */
    record ExportAt(long position) implements Heavy<Listing> {}

    /** The latest {@code limit} of an account's fills and cash between two positions of its shard. */
    record ActivityOf(String account, long from, long to, int limit) implements Heavy<Activity> {
        public ActivityOf {
            Limits.whole("limit", limit, 0, Integer.MAX_VALUE);
        }
    }

    /** An account's margin if something were to happen, now or at an earlier position. It changes nothing. */
    record WhatIf(String account, @Nullable Long position, Supposition supposition) implements Heavy<Forecast> {}

    /** The {@code limit} worst of all the shard's accounts, if prices were to move as in a {@link Supposition}. */
    record Shock(long stockMove, Map<String, Long> prices, int limit) implements Heavy<Stress> {
        public Shock {
            prices = new Supposition(stockMove, prices, List.of(), Map.of()).prices();
            Limits.whole("limit", limit, 0, Integer.MAX_VALUE);
        }
    }

    /** The {@code limit} largest holders of an instrument and of options on it. */
    record HoldersOf(String instrument, int limit) implements Heavy<HolderList> {
        public HoldersOf {
            Limits.name("instrument", instrument);
            Limits.whole("limit", limit, 0, Integer.MAX_VALUE);
        }
    }

    /** The oldest {@code limit} inputs in suspense. */
    record Suspense(int limit) implements Query<SuspenseList> {}

    /**
     * The shard's open doubts, with the answering node's own.
     *
     * @param holders how many of each doubt's holders to name
     * @param account only this account's own doubts; empty for the reports that named none
     * @param scope only the doubts that concern its accounts, and only those accounts as holders
     */
    record Doubts(
            int limit,
            int holders,
            @Nullable String account,
            @Added @Nullable Scope scope) implements Heavy<DoubtList> {
        public Doubts(int limit, int holders, @Nullable String account) {
            this(limit, holders, account, null);
        }

        public Doubts {
            Limits.whole("limit", limit, 0, 1_000_000);
            Limits.whole("holders", holders, 0, 1_000_000);
        }

        public Doubts within(Scope newScope) {
            return new Doubts(limit, holders, account, newScope);
        }
    }

    /** The shard's splits, expiries and standing overrides. */
    record Actions() implements Heavy<ActionList> {}

    /** The saved reports with these ExecIDs, in any account. With no date, those of every date that is kept. */
    record ReportedForAnyone(String source, @Nullable LocalDate tradeDate, List<String> execIds)
            implements Query<SightingList> {
        public ReportedForAnyone {
            execIds.forEach(execId -> Limits.name("exec_id", execId));
        }
    }

    /** How far a drop copy has come. Both flags are always set, since a node of version 7 leaves fields out of its reply without them. */
    record SessionCopies(
            String session,
            @Added boolean withLogonTimes,
            @Added boolean withOrigins) implements Command<SessionCopyList> {
        public SessionCopies(String session) {
            this(session, true, true);
        }
    }

    /** What a source has lately reported. */
    record FillTraces(String source) implements Command<FillTraceList> {}

    /** Which of these reports the shard has saved. */
    record Reported(List<ExecutionId> ids) implements Query<SightingList> {}

    /** The instruments' current terms. */
    record Instruments() implements Heavy<Catalogue> {}

    /** The same, for a caller that takes them a part at a time. Parts count from 0, and the first has the other names. */
    record InstrumentsPart(int part) implements Heavy<CataloguePart> {}

    /** How far firm-wide inputs have come, and which instruments the shard's own batches after {@code after} concern. */
    record Propagation(long after) implements Query<PropagationStatus> {}

    /** Whether the shard has revoked the API token whose secret has this hash. */
    record Revoked(String hash) implements Command<Boolean> {}

    /** The API tokens that were ever issued. */
    record Tokens() implements Command<TokenList> {}

    /** What the shard's own holdings and fills have against these firm-wide inputs. */
    record Vet(List<Input> inputs) implements Query<Objections> {}

    /** The current terms of those of these instruments that are defined, and which of the names are aliases.
     */
    record Terms(List<String> instruments) implements Query<Catalogue> {}

    /** What has changed in the {@link Instruments} since a copy was made as of this position. Zero stands for no copy. */
    record TermsSince(long position) implements Query<TermsNews> {}

    /** The operator vouches that this node's disk is current, so that it may vote before its peers have checked it. */
    record Attest(String operator, String reason) implements Command<NodeStatus> {}

    /**
     * For a forked shard: what its accounts had booked with a time after a cut-off, up to the position of its fork.
     *
     * @param accounts their ids, as the bytes of a bit set
     */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record PostingsAfter(long cutOffNs, long position, byte[] accounts) implements Heavy<byte[]> {}

    /** For a forked shard. */
    record Recoveries() implements Command<Lineage> {}

    /** For another shard. */
    record Undefined() implements Command<WaitingAccounts> {}

    /** For another shard: which of its rejected reports with no account this one has booked or dismissed. */
    record ClosedAmong(List<OpenReport> reports) implements Command<ClosedReports> {
        /** The position and the stored reason of a doubt in the shard that asks. */
        @SuppressWarnings("ArrayRecordComponent") // It is never compared.
        public record OpenReport(long position, byte[] reason) {}

        public ClosedAmong {
            Limits.whole("the number of reports", reports.size(), 0, ClosedReports.MOST_REPORTS);
        }
    }

    /** For another shard: a page of {@link TakenNumbers}, encoded. */
    record NumbersFrom(TakenNumbers.Cursor start, int recoveries) implements Command<byte[]> {}

    /** For another shard: those of its numbers that this one has saved too. */
    record SavedAmong(List<NumberedId> numbers) implements Command<SavedNumbers> {
        public SavedAmong {
            Limits.whole("the number of numbers", numbers.size(), 0, SavedNumbers.MOST_NUMBERS);
        }
    }

    /**
     * Whether a shard that this version of the slot table forks from this one is known not to have begun.
     *
     * @param begins first journals that it does
     */
    record Founding(int version, int child, boolean begins) implements Command<Boolean> {}

    /** What the node keeps for the shards that this version of the slot table forks from its own. */
    record ForkFiles(int version) implements Command<ForkFileList> {}

    /** A piece of one of those files, which is empty at its end. */
    record ForkFile(int version, String name, long offset) implements Command<byte[]> {}
}
