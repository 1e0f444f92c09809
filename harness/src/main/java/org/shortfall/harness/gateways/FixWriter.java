package org.shortfall.harness.gateways;

import java.io.IOException;
import java.io.OutputStream;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import org.shortfall.cluster.FixSession;
import org.shortfall.harness.results.FillRoute;
import org.shortfall.harness.workload.WorkloadInstruments;
import org.shortfall.model.Clock;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Side;

/** Writes a counterparty's FIX 4.4 messages to one connection. For one thread. */
final class FixWriter {
    /** Asks for a read token in a TestRequest, and holds one in the Heartbeat. */
    static final String READ_TOKEN = "20401";

    static final char SOH = '\001';
    static final int BOOK_TAG = 5001;

    static final String TIME_PATTERN = "uuuuMMdd-HH:mm:ss";
    private static final int HEARTBEAT_S = 30;
    private static final int MOST_UNSENT_BYTES = 1 << 16;

    private final OutputStream out;
    private final String compIds;
    private final FixSymbols symbols;
    private final FillRoute route;
    private final WireText unsent = new WireText(TIME_PATTERN);
    private final WireText body = new WireText(TIME_PATTERN);
    private final WireText sendingTime = new WireText(TIME_PATTERN);
    private LocalDate tradeDate = LocalDate.EPOCH;
    private String tradeDateText = "";

    FixWriter(OutputStream socket, String sender, FixSymbols symbols, FillRoute route) {
        this.route = route;
        out = socket;
        compIds = SOH + "49=" + sender + SOH + "56=" + FixSession.DEFAULT_TARGET + SOH + "34=";
        this.symbols = symbols;
    }

    /** The first of a run starts a new numbering. */
    void logon(int number, String password) throws IOException {
        begin('A', number, false)
                .add("98=0\001108=" + HEARTBEAT_S + "\001554=")
                .add(password)
                .add(SOH);
        body.add(number == 1 ? "141=Y\001" : "");
        end();
    }

    void logout(int number) throws IOException {
        begin('5', number, false);
        end();
    }

    /** Its id is its own number. */
    void testRequest(int number) throws IOException {
        begin('1', number, false).add("112=").whole(number).add(SOH).add(route.isPushed() ? READ_TOKEN + "=Y\001" : "");
        end();
    }

    void heartbeat(int number, String testRequestId) throws IOException {
        begin('0', number, false).add("112=").add(testRequestId).add(SOH);
        end();
    }

    /** Stands for the messages from its own number to just before {@code to}. */
    void gapFill(int number, int to) throws IOException {
        begin('4', number, true).add("123=Y\00136=").whole(to).add(SOH);
        end();
    }

    int messagesForFill() {
        return route.isRealistic() ? 2 : 1;
    }

    /**
     * The whole of an order of its own, with the other fields that every venue sends.
     *
     * @param part which of the {@link #messagesForFill}. The last reports the fill, and one before it acknowledges the order
     */
    void report(int number, boolean again, Execution fill, int part) throws IOException {
        boolean isFill = part == messagesForFill() - 1;
        ExecutionId id = fill.id();
        if (!id.tradeDate().equals(tradeDate)) {
            tradeDate = id.tradeDate();
            tradeDateText = tradeDate.format(DateTimeFormatter.BASIC_ISO_DATE);
        }
        begin('8', number, again).add("37=O").add(id.execId());
        body.add("\00117=")
                .add(id.execId())
                .add(isFill ? "\001150=F\00139=2\0011=" : "\001150=0\00139=0\0011=")
                .add(id.account());
        if (!fill.book().isEmpty()) {
            body.add("\001" + BOOK_TAG + "=").add(fill.book());
        }
        body.add(SOH).add(symbols.of(fill.instrument())).add(id.side() == Side.BUY ? "54=1" : "54=2");
        long size = fill.size();
        long filled = isFill ? size : 0;
        long price = isFill ? fill.price() : 0;
        body.add("\00138=")
                .whole(size)
                .add("\00132=")
                .whole(filled)
                .add("\00114=")
                .whole(filled);
        body.add("\001151=").whole(size - filled).add("\00115=USD\00131=").price(price);
        body.add("\0016=").price(price).add("\00175=").add(tradeDateText);
        if (isFill && route.isRealistic()) {
            appendDetails(id.execId());
        }
        body.add("\00160=").time(fill.timeNs()).add(SOH);
        end();
    }

    /** An ExecID ends with its fill's number. */
    private void appendDetails(String execId) {
        body.add("\0011003=T").add(execId);
        long cents = route.commissionCents(Character.digit(execId.charAt(execId.length() - 1), 10));
        if (cents != 0) {
            body.add("\00113=3\00112=").price(cents * WorkloadInstruments.CENT);
        }
    }

    void flush() throws IOException {
        unsent.writeTo(out);
        unsent.clear();
        sendingTime.clear();
    }

    private WireText begin(char type, int number, boolean again) {
        if (sendingTime.length() == 0) {
            sendingTime.time(Clock.SYSTEM.wallNs());
        }
        body.clear();
        body.add("35=").add(type).add(compIds).whole(number).add("\00152=").add(sendingTime);
        if (again) {
            body.add("\00143=Y\001122=").add(sendingTime);
        }
        return body.add(SOH);
    }

    private void end() throws IOException {
        int start = unsent.length();
        int sum = unsent.add("8=FIX.4.4\0019=")
                .whole(body.length())
                .add(SOH)
                .add(body)
                .sumFrom(start);
        if (unsent.add("10=").digits(sum % 256, 3).add(SOH).length() >= MOST_UNSENT_BYTES) {
            flush();
        }
    }
}
