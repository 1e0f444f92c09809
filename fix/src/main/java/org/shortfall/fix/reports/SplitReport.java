package org.shortfall.fix.reports;

import static java.util.Objects.requireNonNullElse;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.FixSession;

/**
 * One message's fields, sorted in one pass into three groups. Its <i>values</i> differ from report to report. Its <i>form</i> says
 * what kind of report it is, and its <i>contract</i> which instrument it is in; both recur, and so serve as keys of a cache.
 */
final class SplitReport {
    // The values. Each may be given only once, and a trade must have all that come before the book.
    static final byte EXEC_ID = 0;
    static final byte ORDER = 1;
    static final byte ACCOUNT = 2;
    static final byte SIZE = 3;
    static final byte PRICE = 4;
    static final byte TIME = 5;
    static final byte BOOK = 6;
    static final byte DATE = 7;
    static final byte TRADE_ID = 8;
    /** The amounts of the fees follow it, in the order sent. */
    static final byte COMMISSION = 9;

    static final int MOST_AMOUNTS = 7;
    private static final int VALUES = COMMISSION + MOST_AMOUNTS;

    // What any other tag is.
    private static final byte FEE = VALUES;
    private static final byte FORM = VALUES + 1;
    private static final byte CONTRACT = VALUES + 2;
    private static final byte FORM_AND_CONTRACT = VALUES + 3;
    /** A rule reads it, perhaps together with a value, so the message needs the general reader. */
    private static final byte UNUSUAL = VALUES + 4;

    private static final byte UNREAD = -1;
    private static final int LONGEST_TAG = 5;

    /** What each tag is in one session. */
    static final class Roles {
        private final byte[] byTag;

        Roles(FixSession session) {
            byTag = new byte[100_000];
            Arrays.fill(byTag, UNREAD);
            IntStream.concat(Field.declaredTags(), FieldTable.dataTags()).forEach(tag -> byTag[tag] = UNUSUAL);
            // Rules read these only beside a field that is unusual, or in the place of a value that is absent.
            set(UNREAD, Field.MSG_SEQ_NUM, Field.SENDING_TIME, Field.POSS_DUP_FLAG, Field.ORIG_SENDING_TIME);
            set(UNREAD, Field.ORDER_QTY, Field.CUM_QTY, Field.LEAVES_QTY, Field.DAY_CUM_QTY, Field.AVG_PX);
            set(UNREAD, Field.NO_PARTY_IDS, Field.PARTY_ID, Field.PARTY_ID_SOURCE, Field.PARTY_ROLE);
            set(UNREAD, Field.TIME_IN_FORCE);
            set(FORM, Field.MSG_TYPE, Field.EXEC_TYPE, Field.EXEC_TRANS_TYPE, Field.ORD_STATUS, Field.ORD_TYPE);
            set(FORM, Field.SIDE, Field.POSS_RESEND, Field.COMM_TYPE, Field.COMM_CURRENCY);
            set(FORM, Field.NO_MISC_FEES, Field.MISC_FEE_CURR, Field.MISC_FEE_TYPE, Field.MISC_FEE_BASIS);
            set(FORM_AND_CONTRACT, Field.CURRENCY, Field.MULTI_LEG_REPORTING_TYPE);
            set(CONTRACT, InstrumentFields.REPORT.describing().toArray(Field[]::new));
            set(CONTRACT, Field.CONTRACT_MULTIPLIER, Field.PRICE_TYPE, Field.OPT_ATTRIBUTE, Field.UNDERLYING_SYMBOL);
            set(CONTRACT, Field.SECURITY_ALT_ID, Field.SECURITY_ALT_ID_SOURCE, Field.STRIKE_CURRENCY);
            set(EXEC_ID, Field.EXEC_ID);
            set(ORDER, Field.ORDER_ID);
            set(ACCOUNT, Field.ACCOUNT);
            set(SIZE, Field.LAST_QTY);
            set(PRICE, Field.LAST_PX);
            set(TIME, Field.TRANSACT_TIME);
            set(DATE, Field.TRADE_DATE);
            set(TRADE_ID, Field.TRADE_ID);
            set(COMMISSION, Field.COMMISSION);
            set(FEE, Field.MISC_FEE_AMT);
            setOfSession(CONTRACT, session.instrumentTag());
            setOfSession(BOOK, session.bookTag());
            if (session.sourceTag() == null || session.extendsSource()) {
                setOfSession(FORM, requireNonNullElse(session.sourceTag(), Brokers.TAG));
            }
            setOfSession(UNUSUAL, session.spreadKeyTag());
        }

        private void set(byte role, Field... fields) {
            for (Field field : fields) {
                byTag[field.tag()] = role;
            }
        }

        /** A tag that would have two roles leaves every message to the general reader. */
        private void setOfSession(byte role, @Nullable Integer tag) {
            if (tag != null && tag < byTag.length && (byTag[tag] == UNREAD || byTag[tag] == role)) {
                byTag[tag] = role;
            } else if (tag != null) {
                set(UNUSUAL, Field.MSG_TYPE);
            }
        }
    }

    final FieldsCache.Key form = new FieldsCache.Key();
    final FieldsCache.Key contract = new FieldsCache.Key();

    /** The start and the end of each value. */
    private final int[] places = new int[2 * VALUES];

    private final Slice[] slices = Stream.generate(Slice::new).limit(VALUES).toArray(Slice[]::new);
    private byte[] bytes = {};
    /** A bit for each value. */
    private int present;

    /** Returns false if the message is malformed, or has an unusual field. Neither key is finished. */
    boolean split(byte[] message, int from, int to, Roles roles) {
        bytes = message;
        form.clear();
        contract.clear();
        if (to == from || message[to - 1] != 1) {
            return false;
        }
        byte[] byTag = roles.byTag;
        int seen = 0;
        int nextFee = COMMISSION + 1;
        for (int start = from, end; start < to; start = end + 1) {
            // The search for the end does not wait for the tag, so the processor works on several fields at once.
            end = RawMessages.endOfField(message, start);
            int at = start;
            int tag = 0;
            for (int digit; (digit = message[at] - '0') >= 0 && digit <= 9; at++) {
                tag = 10 * tag + digit;
            }
            if (message[at] != '=' || at - start > LONGEST_TAG) {
                return false;
            }
            int role = byTag[tag];
            if (role == UNREAD) {
                continue;
            }
            if (role == FEE && nextFee < VALUES && form.append(message, start, at + 1)) {
                role = nextFee++;
            }
            if (role < VALUES && (seen & 1 << role) == 0) {
                seen |= 1 << role;
                places[2 * role] = at + 1;
                places[2 * role + 1] = end;
            } else if (role < FORM
                    || role == UNUSUAL
                    || (role != CONTRACT && !form.append(message, start, end + 1))
                    || (role != FORM && !contract.append(message, start, end + 1))) {
                return false;
            }
        }
        present = seen;
        return true;
    }

    boolean has(int value) {
        return (present & 1 << value) != 0;
    }

    boolean hasValuesOfTrade() {
        return (~present & ((1 << BOOK) - 1)) == 0;
    }

    boolean hasAmounts() {
        return present >>> COMMISSION != 0;
    }

    /** Only for a value that it has. */
    Slice value(int value) {
        return slices[value].set(bytes, places[2 * value], places[2 * value + 1]);
    }
}
