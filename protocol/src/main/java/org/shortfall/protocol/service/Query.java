package org.shortfall.protocol.service;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.ActionList;
import org.shortfall.model.Activity;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.Limits;
import org.shortfall.model.Movement;
import org.shortfall.model.Tag;

/** A rare call to one node, answered with an {@code R}. Adding one needs no work on the wire. */
public sealed interface Query<R> {
    Class<R> resultType();

    /**
     * A query whose cost grows with an account, the shard or its history. These wait apart from the others, and a client
     * never takes one from a node that failed under it to the next.
     */
    sealed interface Heavy<R> extends Query<R> {}

    /** An operator's command, which needs the admin role. */
    sealed interface Command<R> extends Query<R> {}

    /** The node's own state. */
    record Status() implements Query<NodeStatus> {
        @Override
        public Class<NodeStatus> resultType() {
            return NodeStatus.class;
        }
    }

    /** Every account of the shard, at one position. */
    record Export() implements Heavy<Listing> {
        @Override
        public Class<Listing> resultType() {
            return Listing.class;
        }
    }

    /**
     * Accounts' positions and cash, at one position, without whatever is dated after a cut-off.
     *
     * @param accounts null for all
     */
    record Holdings(@Nullable List<String> accounts, long cutOffNs) implements Heavy<Inventory> {
        /** Everything that is booked. */
        public static final Holdings ALL = new Holdings(null, Long.MAX_VALUE);

        @Override
        public Class<Inventory> resultType() {
            return Inventory.class;
        }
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

        @Override
        public Class<Listing> resultType() {
            return Listing.class;
        }
    }

    /** The names of the shard's accounts that a search finds, the best {@code limit}. */
    record AccountNames(NameSearch search, int limit) implements Query<NameSearch.Found> {
        @Override
        public Class<NameSearch.Found> resultType() {
            return NameSearch.Found.class;
        }
    }

    /** A page each of one account's positions, charges and books: of those that the search finds, the largest first. */
    record Detail(String account, NameSearch search, int offset, int limit) implements Heavy<AccountDetail> {
        /** The {@code limit} largest. */
        public Detail(String account, int limit) {
            this(account, NameSearch.ALL, 0, limit);
        }

        @Override
        public Class<AccountDetail> resultType() {
            return AccountDetail.class;
        }
    }

    /** Answers as of earlier positions, in the order asked, recomputed in one pass over the node's files. */
    record AsOf(List<AccountAt> wanted) implements Heavy<Listing> {
        @Override
        public Class<Listing> resultType() {
            return Listing.class;
        }
    }

    /** Why an account's margin moved between two positions of its shard. */
    record Why(String account, long from, long to) implements Heavy<Movement> {
        @Override
        public Class<Movement> resultType() {
            return Movement.class;
        }
    }

    /** The last position that was journaled by this time. */
    record PositionAt(long timeNs) implements Heavy<Tag> {
        @Override
        public Class<Tag> resultType() {
            return Tag.class;
        }
    }

    /** Every account that the shard had at an earlier position, recomputed from the node's files. */
    record ExportAt(long position) implements Heavy<Listing> {
        @Override
        public Class<Listing> resultType() {
            return Listing.class;
        }
    }

    /** The latest {@code limit} of an account's fills and cash between two positions of its shard. */
    record ActivityOf(String account, long from, long to, int limit) implements Heavy<Activity> {
        public ActivityOf {
            Limits.whole("limit", limit, 0, Integer.MAX_VALUE);
        }

        @Override
        public Class<Activity> resultType() {
            return Activity.class;
        }
    }

    /** An account's margin if something were to happen, now or at an earlier position. It changes nothing. */
    record WhatIf(String account, @Nullable Long position, Supposition supposition) implements Heavy<Forecast> {
        @Override
        public Class<Forecast> resultType() {
            return Forecast.class;
        }
    }

    /** The {@code limit} worst of all the shard's accounts, if prices were to move as in a {@link Supposition}. */
    record Shock(long stockMove, Map<String, Long> prices, int limit) implements Heavy<Stress> {
        public Shock {
            prices = new Supposition(stockMove, prices, List.of(), Map.of()).prices();
            Limits.whole("limit", limit, 0, Integer.MAX_VALUE);
        }

        @Override
        public Class<Stress> resultType() {
            return Stress.class;
        }
    }

    /** The {@code limit} largest holders of an instrument and of options on it. */
    record HoldersOf(String instrument, int limit) implements Heavy<HolderList> {
        public HoldersOf {
            Limits.name("instrument", instrument);
            Limits.whole("limit", limit, 0, Integer.MAX_VALUE);
        }

        @Override
        public Class<HolderList> resultType() {
            return HolderList.class;
        }
    }

    /** The oldest {@code limit} inputs in suspense. */
    record Suspense(int limit) implements Query<SuspenseList> {
        @Override
        public Class<SuspenseList> resultType() {
            return SuspenseList.class;
        }
    }

    /**
     * The shard's open doubts, with the answering node's own.
     *
     * @param holders how many of each doubt's holders to name
     * @param account only this account's own doubts; empty for the reports that named none
     */
    record Doubts(int limit, int holders, @Nullable String account) implements Heavy<DoubtList> {
        public Doubts {
            Limits.whole("limit", limit, 0, 1_000_000);
            Limits.whole("holders", holders, 0, 1_000_000);
        }

        @Override
        public Class<DoubtList> resultType() {
            return DoubtList.class;
        }
    }

    /** The shard's splits, expiries and standing overrides. */
    record Actions() implements Heavy<ActionList> {
        @Override
        public Class<ActionList> resultType() {
            return ActionList.class;
        }
    }

    /** The saved reports with these ExecIDs, in any account. With no date, those of every date that is kept. */
    record ReportedForAnyone(String source, @Nullable LocalDate tradeDate, List<String> execIds)
            implements Query<SightingList> {
        public ReportedForAnyone {
            execIds.forEach(execId -> Limits.name("exec_id", execId));
        }

        @Override
        public Class<SightingList> resultType() {
            return SightingList.class;
        }
    }

    /** Which of these reports the shard has saved. */
    record Reported(List<ExecutionId> ids) implements Query<SightingList> {
        @Override
        public Class<SightingList> resultType() {
            return SightingList.class;
        }
    }

    /** The instruments' current terms. */
    record Instruments() implements Heavy<Catalogue> {
        @Override
        public Class<Catalogue> resultType() {
            return Catalogue.class;
        }
    }

    /** How far firm-wide inputs have come, and which instruments the shard's own batches after {@code after} concern. */
    record Carriage(long after) implements Query<CarriageStatus> {
        @Override
        public Class<CarriageStatus> resultType() {
            return CarriageStatus.class;
        }
    }

    /** Whether the shard has revoked the API token whose secret has this hash. */
    record Revoked(String hash) implements Command<Boolean> {
        @Override
        public Class<Boolean> resultType() {
            return Boolean.class;
        }
    }

    /** The API tokens that were ever issued. */
    record Tokens() implements Command<TokenList> {
        @Override
        public Class<TokenList> resultType() {
            return TokenList.class;
        }
    }

    /** What the shard's own holdings and fills have against these firm-wide inputs. */
    record Vet(List<Input> inputs) implements Query<Objections> {
        @Override
        public Class<Objections> resultType() {
            return Objections.class;
        }
    }

    /** The current terms of those of these instruments that are defined, and which of the names are aliases.
     */
    record Terms(List<String> instruments) implements Query<Catalogue> {
        @Override
        public Class<Catalogue> resultType() {
            return Catalogue.class;
        }
    }

    /** The operator vouches that this node's disk is current, so that it may vote before its peers have checked it. */
    record Attest(String operator, String reason) implements Command<NodeStatus> {
        @Override
        public Class<NodeStatus> resultType() {
            return NodeStatus.class;
        }
    }

    /** What the node keeps for the shards that this version of the slot table forks from its own. */
    record ForkFiles(int version) implements Command<ForkFileList> {
        @Override
        public Class<ForkFileList> resultType() {
            return ForkFileList.class;
        }
    }

    /** A piece of one of those files, which is empty at its end. */
    record ForkFile(int version, String name, long offset) implements Command<byte[]> {
        @Override
        public Class<byte[]> resultType() {
            return byte[].class;
        }
    }
}
