package org.shortfall.protocol.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Scope;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Smile;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.ChangePage;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Query;

/** A request is its id, a code and its fields. The id comes first so that a malformed call can be refused alone. */
@SuppressWarnings("EnumOrdinal")
public final class RequestCodec {
    private static final int HELLO = 1;
    private static final int PING = 2;
    private static final int DEFINE = 3;
    private static final int SUBMIT = 4;
    private static final int READ = 5;
    private static final int PUBLISH = 6;
    private static final int ASK = 7;
    private static final int SUBSCRIBE = 8;
    private static final int UNSUBSCRIBE = 9;
    private static final int KEEP_REASONS = 10;
    private static final int READ_CHANGES = 11;

    private static final NameSpace[] SPACES = NameSpace.values();
    private static final Gate.Mode[] MODES = Gate.Mode.values();

    private RequestCodec() {}

    public static byte[] encode(Request request) {
        ByteWriter out = new ByteWriter().varint(request.id());
        switch (request) {
            case Request.Hello hello ->
                out.u8(HELLO)
                        .varint(Wire.VERSION)
                        .string(hello.apiToken())
                        .i64(hello.clientNs())
                        .varint(hello.slotsVersion());
            case Request.KeepReasons _ -> out.u8(KEEP_REASONS);
            case Request.Ping ping -> out.u8(PING).i64(ping.clientNs());
            case Request.Define define -> {
                writeNames(define.names(), out.u8(DEFINE).u8(define.space().index()));
                define.refs().forEach(out::varint);
            }
            case Request.Submit submit ->
                submit.body()
                        .writeTo(out.u8(SUBMIT)
                                .varint(submit.batch())
                                .varint(submit.oldest())
                                .bool(submit.isWhole())
                                .bool(submit.withAnswers()));
            case Request.Read read -> writeRead(read, out);
            case Request.ReadChanges(long _, Gate gate, ChangePage.Wanted wanted) ->
                writeGate(gate, out.u8(READ_CHANGES))
                        .varint(wanted.afterPosition())
                        .varint(wanted.firstAccount());
            case Request.Publish publish -> publish.message().writeTo(out.u8(PUBLISH));
            case Request.Ask ask -> {
                writeGate(ask.gate(), out.u8(ASK)).bytes(Smile.encode(ask.query()));
                // A firm-wide query keeps the layout that older nodes read. They refuse one with a scope.
                if (ask.scope().limitsAccounts()) {
                    out.bytes(Smile.encode(ask.scope()));
                }
            }
            case Request.Subscribe subscribe ->
                writeGate(subscribe.gate(), out.u8(SUBSCRIBE))
                        .signed(subscribe.afterEpoch().orElse(-1))
                        .varint(subscribe.updates());
            case Request.Unsubscribe _ -> out.u8(UNSUBSCRIBE);
        }
        return out.toArray();
    }

    public static long readId(ByteReader in) {
        return in.varint();
    }

    /** Reads all that follows the id. */
    public static Request read(long id, ByteReader in) {
        return read(id, in, new Postings(Postings.Type.FILLS, 0));
    }

    /** The same, and submitted fills are {@code spareFills} itself, overwritten. */
    public static Request read(long id, ByteReader in, Postings spareFills) {
        int code = in.u8();
        Request request = switch (code) {
            case HELLO -> readHello(in);
            case KEEP_REASONS -> new Request.KeepReasons();
            case PING -> new Request.Ping(in.i64());
            case DEFINE -> readDefine(in);
            case SUBMIT ->
                new Request.Submit(id, in.varint(), in.varint(), in.bool(), in.bool(), Body.read(in, spareFills));
            case READ -> new Request.Read(id, readGate(in), readRefs(in));
            case READ_CHANGES ->
                new Request.ReadChanges(
                        id,
                        readGate(in),
                        new ChangePage.Wanted(
                                Limits.whole("position", in.varint(), 0, Long.MAX_VALUE),
                                in.count("an account's id", Integer.MAX_VALUE)));
            case PUBLISH -> new Request.Publish(id, FeedMessage.read(in));
            case ASK ->
                new Request.Ask(
                        id,
                        readGate(in),
                        Smile.decode(in.bytes(), Query.class),
                        in.remaining() == 0 ? Scope.EVERYTHING : Smile.decode(in.bytes(), Scope.class));
            case SUBSCRIBE -> new Request.Subscribe(id, readGate(in), readEpoch(in), in.varint());
            case UNSUBSCRIBE -> new Request.Unsubscribe(id);
            default -> throw new InvalidInputException("a request has the unknown code " + code);
        };
        in.expectEnd();
        return request;
    }

    private static Request readHello(ByteReader in) {
        long version = in.varint();
        if (version != Wire.VERSION) {
            throw new InvalidInputException(
                    "the client speaks version " + version + " of the protocol, and this node " + Wire.VERSION);
        }
        return new Request.Hello(in.string(), in.i64(), (int) in.varint());
    }

    private static Request readDefine(ByteReader in) {
        NameSpace space = in.choice("a kind of name", SPACES);
        List<String> names = readNames(space, in);
        List<Integer> refs = new ArrayList<>(names.size());
        while (refs.size() < names.size()) {
            refs.add(in.count("a name's reference", Wire.MAX_NAMES - 1));
        }
        return new Request.Define(space, refs, names);
    }

    private static void writeRead(Request.Read read, ByteWriter out) {
        AccountRefs accounts = read.accounts();
        writeNames(accounts.literals(), writeGate(read.gate(), out.u8(READ)));
        long[] refs = new long[accounts.size()];
        Arrays.setAll(refs, row -> accounts.refs()[row]);
        out.varint(refs.length).column(refs, refs.length);
    }

    private static AccountRefs readRefs(ByteReader in) {
        List<String> literals = readNames(NameSpace.ACCOUNT, in);
        long[] column = new long[in.count("the number of accounts in a frame", Wire.MAX_NAMES_IN_FRAME)];
        in.column(column, column.length);
        int[] refs = new int[column.length];
        for (int row = 0; row < refs.length; row++) {
            refs[row] = (int) Limits.whole("a name's reference", column[row], -literals.size(), Integer.MAX_VALUE);
        }
        return new AccountRefs(refs, literals);
    }

    private static void writeNames(List<String> names, ByteWriter out) {
        out.varint(names.size());
        names.forEach(out::string);
    }

    private static List<String> readNames(NameSpace space, ByteReader in) {
        int count = in.count("the number of names in a frame", Wire.MAX_NAMES_IN_FRAME);
        List<String> names = new ArrayList<>(count);
        while (names.size() < count) {
            names.add(space.check(in.string()));
        }
        return names;
    }

    private static ByteWriter writeGate(Gate gate, ByteWriter out) {
        return out.u8(gate.mode().ordinal()).varint(gate.position());
    }

    private static Gate readGate(ByteReader in) {
        return new Gate(in.choice("a read's mode", MODES), Limits.whole("position", in.varint(), 0, Long.MAX_VALUE));
    }

    private static OptionalLong readEpoch(ByteReader in) {
        long epoch = in.signed();
        return epoch < 0 ? OptionalLong.empty() : OptionalLong.of(epoch);
    }
}
