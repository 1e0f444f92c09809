package org.shortfall.ledger.snapshot;

import org.shortfall.model.InvalidInputException;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * What a chunk holds. A chunk is the format's version, one of these codes, and whole items. Parts are written in the
 * order given here, so each may rely on those above it. The codes are stored: never reuse one.
 */
public enum Part {
    PROGRESS(1),
    VERSION(13),
    OWNERSHIP(14),
    API_TOKENS(40),
    RECOVERIES(56),
    ACCOUNT_NAMES(2),
    INSTRUMENT_NAMES(3),
    NAME_GENERATIONS(120),
    FORMER_NAMES(33),
    ALIASES(95),
    BOOK_NAMES(4),
    SOURCE_NAMES(5),
    FEED_NAMES(6),
    SPAN_FILES(247),
    INSTRUMENTS(7),
    SCHEDULES(248),
    ADJUSTMENTS(30),
    EXPIRED_INSTRUMENTS(121),
    SPLITS(31),
    ARRIVALS(236),
    DISPUTES(237),
    GIVEN_SPANS(238),
    OPEN_DISPUTES(239),
    NAMELESS_ACTIONS(143),
    LOST_ACTIONS(195),
    LOST_NAMES(45),
    UNADJUSTED_OPTIONS(34),
    OWED_TERMS(170),
    GAPS_IN_TERMS(174),
    BOOKED_DELIVERIES(171),
    REDEFINED_TERMS(172),
    INSTRUMENT_TERM_TIMES(181),
    ACCOUNT_TERM_TIMES(182),
    MERGED_TERMS(183),
    REPLACED_RATES(173),
    PAST_ROWS(231),
    PAST_SIZES(227),
    REPLACED_VOLUMES(228),
    OPENED_PREMIUMS(229),
    DIVIDENDS(96),
    ACTION_DATES(207),
    RECENT_FILLS(32),
    ACCOUNTS(8),
    SEQUENCES(9),
    CONTENTS(10),
    REQUESTS(11),
    STAMPS(60),
    PROPAGATION(61),
    SPLIT_AGREEMENT(62),
    SUSPENSE(12),
    FORGOTTEN(50),
    REPORT_SEGMENTS(54),
    REPORTS(51),
    OLDEST_TRADE_DATE(55),
    LATE_REPORTS(49),
    ORIGINALS(52),
    REACH(53),
    NUMBER_LOG(57),
    NUMBER_EXCHANGE(58),
    GIVEN_TIMES(59),
    LOOK_ALIKES(167),
    NOTICES(222),
    MISSED_REVOCATIONS(223),
    ACCOUNT_DOUBTS(70),
    INSTRUMENT_DOUBTS(71),
    SESSION_LEASES(77),
    SESSIONS(76),
    DECLARED_SESSIONS(73),
    SESSION_CHECKS(203),
    STRAY_AMENDMENTS(75),
    FILL_TRACES(74),
    PADDINGS(89),
    GAP_DOUBTS(78),
    RENAMED_QUOTES(79),
    TRUSTED_MARKS(91),
    TRUSTED_QUOTES(97),
    LAGGING_OPTIONS(98),
    UNQUOTED_OPTIONS(210),
    CONTRADICTED_RATES(219),
    CONFIRMATIONS(211),
    PAST_NAMES(212),
    FORGOTTEN_NAMES(213),
    MARK_HISTORY(214),
    EARLY_FILLS(99),
    MANUAL_PRICES(94),
    VOUCHED_PRICES(220),
    LAPSED_PRICES(209),
    MISSED_SESSIONS(93),
    TICKING_HOURS(244),
    DROPPED_SYMBOLS(245),
    SUPPLIED_VECTORS(110),
    ANCHORS(111),
    PRICE_CHAIN(115),
    CUT_OFFS(80),
    LOADS(81),
    NEW_ACCOUNTS(82),
    OPENING_STAGES(152),
    UNBOOKED_ROWS(20),
    OPENING_CASH(83),
    DATED_POSTINGS(84),
    OLD_PAYMENTS(142),
    UNLABELLED_CASH(161),
    AMENDED_SPANS(208),
    BOOKED_BREAKS(85),
    STATEMENT_HISTORY(132),
    OPENING_TIMES(86),
    UNDATED_HOLDERS(87),
    DATED_ROWS(141),
    UNDATED_PRICES(88),
    OPENED_CURRENCIES(130),
    LATE_DELIVERIES(131),
    WHOLE_BATCHES(188),
    EARLY_BOOKMARKS(189),
    TERMS_CHANGES(187),
    /** Cash and positions. These come from the workers in no order, and among the parts after {@link #LAST_BEFORE_HOLDINGS}. */
    HOLDINGS(100),
    /** The state hash. */
    END(101);

    /** A book needs its version's rules before it reads an account, and a replay chooses accounts by name. */
    public static final Part LAST_BEFORE_HOLDINGS = ACCOUNT_NAMES;

    private static final int LAYOUT = 1;

    private final int code;

    Part(int code) {
        this.code = code;
    }

    int code() {
        return code;
    }

    ByteWriter startChunk(ByteWriter out) {
        return out.clear().u8(LAYOUT).u8(code);
    }

    /** Reads a chunk's header, and leaves the reader at its first item. */
    static Part ofChunk(ByteReader chunk) {
        int version = chunk.u8();
        if (version != LAYOUT) {
            throw new InvalidInputException(
                    "the snapshot has format version " + version + ", and this program reads " + LAYOUT);
        }
        int code = chunk.u8();
        for (Part part : values()) {
            if (part.code == code) {
                return part;
            }
        }
        throw new InvalidInputException("the snapshot has a part with the unknown code " + code);
    }
}
