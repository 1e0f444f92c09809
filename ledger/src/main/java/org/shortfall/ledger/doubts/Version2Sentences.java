package org.shortfall.ledger.doubts;

/** Version 2 stored whole sentences, so these are part of its state hashes. Never change or add one. */
final class Version2Sentences {
    private Version2Sentences() {}

    /** A wording of a later version gets its bare name, which no sentence of version 2 can equal. */
    static String template(Wording wording) {
        return switch (wording) {
            case NUMBERED_INPUT -> "number %s of source %s";
            case EXECUTION -> "execution %s of source %s";
            case UNNAMED_REPORT -> "a report of source %s";
            case WITH_SIDE_AND_DATE -> "%s (%s)";
            case LOAD -> "the load begun at %s";
            case ADJUSTMENTS -> "a statement's adjustments";
            case TRADE -> "%s at %s";
            case TRADE_IN_BOOK -> "%s at %s in book %s";
            case CASH -> "cash of %s %s";
            case CORRECTION -> "corrects %s to %s at %s";
            case BUST -> "busts %s";
            case LOAD_AGAIN -> "if it was interrupted, run it again";
            case RECONCILE_AGAIN -> "if reconcile was interrupted, run it again";
            case MAY_BE_IN_STATEMENT ->
                "%s, and the account's statement may allow for that: reconcile it, and dismiss this";
            case OPENED_WITH_DEBIT -> "it opened with a debit; if it holds nothing, reconcile it or dismiss this";
            case FILL_AND_MARK -> "at %s with the mark at %s";
            case MOVE -> "from %s to %s";
            case NEEDS_MODEL_INPUT -> "it needs a mark above zero, a volatility or a vector";
            case EXPIRED_ON -> "it expired on %s";
            case UNDERLYING_SETTLED -> "its underlying has been settled";
            case LATER_SPLIT_FIRST -> "a later split took effect here first: reconcile its holders, then confirm it";
            case FILLS_IN_OLD_SHARES ->
                "fills from %s to %s were converted as if they were in the old shares: reconcile its holders, then confirm it";
            case RECONCILE_CASH -> "reconcile its cash, and dismiss this";
            default -> wording.name();
        };
    }
}
