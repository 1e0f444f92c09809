package org.shortfall.node.session;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.Fill;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Holder;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OrderFill;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.ClosedReports;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Notice;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.SavedNumbers;
import org.shortfall.protocol.SharedNumbers;
import org.shortfall.protocol.StampRequest;
import org.shortfall.protocol.TakenNumbers;
import org.shortfall.protocol.Translated;
import org.shortfall.protocol.WaitingAccounts;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.NameIds;
import org.shortfall.protocol.service.ShardService;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.Wire;
import org.shortfall.transport.Connection;

/**
 * Turns references to one connection's dictionary into the shard's own ids, or into literals for names that the shard
 * has not seen. It also keeps out what belongs to another shard.
 */
final class Translator {
    private static final int MAX_LITERALS = NameSpace.ALL.size() * Wire.MAX_POSTINGS;

    /** More than a client has in flight, so that it is told of the refusal before its connection ends. */
    private static final int MOST_NEW_NAMES_WHILE_FULL = 300_000;

    private static final int SLOT_BYTES = 2 * Integer.BYTES;
    private static final int NAME_OVERHEAD_BYTES = 48;

    private final ClusterConfig cluster;
    private final ShardService service;
    private final List<Table> tables = NameSpace.ALL.stream().map(Table::new).toList();
    private final Connection connection;
    private long heldBytes;
    private long chars;
    private int generation;
    private int newNamesWhileFull;
    private boolean keepsAccountNames;

    Translator(ClusterConfig cluster, ShardService service, Connection connection) {
        this.connection = connection;
        this.cluster = cluster;
        this.service = service;
    }

    int slotsVersion() {
        return cluster.slots().version();
    }

    void define(Request.Define define) {
        requireRoomFor(define);
        for (int i = 0; i < define.names().size(); i++) {
            String name = define.names().get(i);
            if (define.space() == NameSpace.ACCOUNT) {
                requireOwn(name);
            }
            String replaced =
                    tables.get(define.space().index()).define(define.refs().get(i), name);
            chars += name.length() - replaced.length();
            Limits.whole("the length of a connection's names", chars, 0, Wire.MAX_NAME_CHARS);
        }
    }

    /** Call once the connection has closed. */
    void close() {
        tables.forEach(Table::clear);
        release(heldBytes);
    }

    private void hold(long bytes) {
        if (!connection.hold(bytes)) {
            throw new InvalidInputException("this node has no memory for the connection's names");
        }
        heldBytes += bytes;
    }

    private void release(long bytes) {
        connection.release(bytes);
        heldBytes -= bytes;
    }

    private static long bytesOf(String name) {
        return NAME_OVERHEAD_BYTES + (name.chars().allMatch(c -> c <= 0xFF) ? 1L : 2L) * name.length();
    }

    /** The names in batches that are refused stay here, so a client that keeps sending new ones must connect again. */
    private void requireRoomFor(Request.Define define) {
        if (!service.isHeapFull()) {
            newNamesWhileFull = 0;
            return;
        }
        for (String name : define.names()) {
            newNamesWhileFull += service.names().idOf(define.space(), name) == NameIds.UNKNOWN ? 1 : 0;
        }
        if (newNamesWhileFull > MOST_NEW_NAMES_WHILE_FULL) {
            throw new InvalidInputException("the heap is nearly full, so this node keeps no more new names");
        }
    }

    /** Call before translating anything for a token that is limited to some accounts, as those are checked by name. */
    void keepAccountNames() {
        keepsAccountNames = true;
    }

    /** Of a trade that has not been translated yet. */
    String nameOf(NameSpace space, Postings trades, int row) {
        int ref = trades.ref(space, row);
        return ref < 0 ? trades.literal(ref) : tables.get(space.index()).name(ref);
    }

    /** Changes postings in place. */
    Body translate(Body body, Holder holder) {
        switch (body) {
            case Postings postings -> {
                Limits.whole("the number of rows in a frame", postings.size(), 0, Wire.MAX_POSTINGS);
                Limits.whole("the number of names in a frame", postings.literalCount(), 0, MAX_LITERALS);
                followGeneration();
                postings.type().spaces().forEach(space -> translate(postings, space));
                return generation == 0 ? postings : new Translated(generation, postings);
            }
            case Records records -> {
                records.inputs().forEach(this::check);
                boolean toCarry =
                        cluster.shardCount() > 1 && records.inputs().stream().anyMatch(FirmOrder::isCarried);
                return new Records(
                        records.requestId(),
                        records.stamp(),
                        toCarry,
                        records.inputs().stream().map(holder::signed).toList());
            }
            case Notice notice when notice.kind() != Notice.Kind.CLOSE -> {}
            case StampRequest _,
                    Carried _,
                    SharedNumbers _,
                    TakenNumbers _,
                    SavedNumbers _,
                    WaitingAccounts _,
                    ClosedReports _ -> {}
            default -> throw new InvalidInputException("only a leader may cut an epoch");
        }
        return body;
    }

    /** A gateway's own token may do anything, so its message brings the scope of its caller's. */
    FeedMessage translate(FeedMessage message, Holder holder) {
        return translate(holder.scope().namesEveryFeed() ? message : message.within(holder.scope()));
    }

    private FeedMessage translate(FeedMessage message) {
        followGeneration();
        FeedMessage.Ticks ticks = message.ticks();
        Table table = tables.get(NameSpace.INSTRUMENT.index());
        int[] refs = new int[ticks.size()];
        List<String> literals = new ArrayList<>();
        for (int row = 0; row < refs.length; row++) {
            int ref = ticks.ref(row);
            refs[row] = ref < 0 ? service.names().idOf(NameSpace.INSTRUMENT, ticks.literal(ref)) : table.id(ref);
            if (refs[row] == NameIds.UNKNOWN) {
                refs[row] = ~literals.size();
                literals.add(ref < 0 ? ticks.literal(ref) : table.name(ref));
            }
        }
        return message.withInstruments(refs, literals);
    }

    AccountRefs translate(AccountRefs accounts) {
        Table table = tables.get(NameSpace.ACCOUNT.index());
        int[] ids = new int[accounts.size()];
        List<String> literals = new ArrayList<>(accounts.literals());
        for (int row = 0; row < ids.length; row++) {
            int ref = accounts.refs()[row];
            ids[row] = ref < 0 ? ref : keepsAccountNames ? NameIds.UNKNOWN : table.id(ref);
            if (ref >= 0 && ids[row] == NameIds.UNKNOWN) {
                ids[row] = ~literals.size();
                literals.add(table.name(ref));
            }
        }
        return new AccountRefs(ids, literals);
    }

    /** Once instruments have been forgotten, any of their ids may be out of date. */
    private void followGeneration() {
        int now = service.names().generation();
        if (now != generation) {
            generation = now;
            Arrays.fill(tables.get(NameSpace.INSTRUMENT.index()).ids, NameIds.UNKNOWN);
        }
    }

    private void translate(Postings postings, NameSpace space) {
        Table table = tables.get(space.index());
        Map<String, Integer> literals = new HashMap<>();
        for (int row = 0; row < postings.size(); row++) {
            int ref = postings.ref(space, row);
            if (ref >= 0) {
                int id = table.id(ref);
                if (id == NameIds.UNKNOWN) {
                    id = literals.computeIfAbsent(table.name(ref), postings::addLiteral);
                }
                postings.setRef(space, row, id);
            } else if (space == NameSpace.ACCOUNT) {
                requireOwn(postings.literal(ref));
            }
        }
    }

    private void check(Input input) {
        if (input instanceof Fill || input instanceof OrderFill || input instanceof OpeningPosition) {
            throw new InvalidInputException("fills and opening positions travel as postings, not as records");
        }
        if (FirmOrder.isOrdered(input) && service.shard() != FirmOrder.DECIDING_SHARD) {
            throw new InvalidInputException("firm-wide inputs enter at shard " + FirmOrder.DECIDING_SHARD);
        }
        if (input instanceof Input.ForAccount owned) {
            requireOwn(owned.account());
        }
    }

    private void requireOwn(String account) {
        int shard = cluster.shardOf(account);
        if (shard != service.shard()) {
            throw new InvalidInputException(
                    "account " + account + " belongs to shard " + shard + ", not " + service.shard());
        }
    }

    /** One kind of name. A name is dropped once its id is known, unless it is an instrument's, whose id can change, or a source's, which a token may be bound to. */
    private final class Table {
        private final NameSpace space;
        private int[] ids = new int[0];
        private @Nullable String[] names = new String[0];

        Table(NameSpace space) {
            this.space = space;
        }

        /** Returns the name that it had kept for the reference, or an empty one. */
        String define(int ref, String name) {
            if (ref >= ids.length) {
                int oldLength = ids.length;
                int length = Math.min(Wire.MAX_NAMES, 2 * ref + 16);
                hold((long) (length - oldLength) * SLOT_BYTES);
                ids = Arrays.copyOf(ids, length);
                Arrays.fill(ids, oldLength, ids.length, NameIds.UNKNOWN);
                names = Arrays.copyOf(names, ids.length);
            }
            hold(bytesOf(name));
            ids[ref] = NameIds.UNKNOWN;
            String replaced = Objects.requireNonNullElse(names[ref], "");
            drop(ref);
            names[ref] = name;
            return replaced;
        }

        void clear() {
            ids = new int[0];
            names = new String[0];
        }

        private void drop(int ref) {
            String name = names[ref];
            if (name != null) {
                release(bytesOf(name));
                names[ref] = null;
            }
        }

        int id(int ref) {
            return ref < ids.length && ids[ref] != NameIds.UNKNOWN ? ids[ref] : lookUp(ref);
        }

        String name(int ref) {
            String name = ref < names.length ? names[ref] : null;
            if (name == null) {
                throw new InvalidInputException(space.label() + " " + ref + " is not in the connection's dictionary");
            }
            return name;
        }

        private int lookUp(int ref) {
            String name = name(ref);
            ids[ref] = service.names().idOf(space, name);
            boolean isKept = space == NameSpace.INSTRUMENT
                    || space == NameSpace.SOURCE
                    || (space == NameSpace.ACCOUNT && keepsAccountNames);
            if (ids[ref] != NameIds.UNKNOWN && !isKept) {
                drop(ref);
            }
            return ids[ref];
        }
    }
}
