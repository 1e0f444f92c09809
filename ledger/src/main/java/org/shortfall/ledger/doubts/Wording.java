package org.shortfall.ledger.doubts;

/**
 * What a stored reason can say. The state holds a constant's name and its arguments, so the words may change in any
 * release, but a name and the meaning of its arguments may not.
 */
public enum Wording {
    // Which input is in doubt.
    NUMBERED_INPUT("number %s of source %s"),
    EXECUTION("execution %s of source %s"),
    UNNAMED_REPORT("a report of source %s"),
    WITH_SIDE_AND_DATE("%s (%s)"),
    LOAD("the load begun at %s"),
    ADJUSTMENTS("a statement's adjustments"),
    OPENING("its opening"),
    OPENING_ROWS("a row of its opening"),

    // What a report said.
    TRADE("%s at %s"),
    TRADE_IN_BOOK("%s at %s in book %s"),
    AT_ANOTHER_TIME("%s, dated %s: the original has the same figures and another time"),
    REPEATED_WITH_NO_TIME("%s, with no time: the original has the same figures, and this may be a new one"),
    CASH("cash of %s %s"),
    DATED("%s, dated %s"),
    RESTATING("%s, which it gives as %s"),
    EXERCISE("an exercise of %s"),
    ASSIGNMENT("an assignment of %s"),
    IN_BOOK("%s in book %s"),
    REPORTED_AS("%s: it reports %s"),
    EXEC_ID_OF_ANOTHER(
            "%s: it reports %s, and the trade that is booked under its ExecID differs. Unless they are one trade, book this under another ExecID; then dismiss this"),
    SEE_ORDER("%s: see order %s"),
    TOTALS("the orders' totals of source %s (%s)"),
    TOTAL_WITH_NO_FILLS(
            "no charged fill has the OrderID of a total, so other fills may have had its charges: check them with the venue, send any difference as cash, and dismiss this"),
    CHARGED_PAST_TOTAL(
            "those of execution %s were not taken, and the order's total may lack them: send any difference as cash, and dismiss this"),
    TOTAL_OF_ANOTHER_ORDER(
            "a total for %s was not taken, as one for another instrument or side has its OrderID: send it as cash, and dismiss this"),
    MAY_BE_OF_DROPPED_DATE(
            "it may have been saved under a trade date that is no longer kept: if so, bust it; then dismiss this"),
    PAYS_A_DIVIDEND("%s, whose purpose is dividend: send any other part of it under that number, or dismiss this"),
    CORRECTION("corrects %s to %s at %s"),
    BUST("busts %s"),
    GAP("gap %s"),
    SILENT_SESSION("the drop copy of source %s has not logged out, and no node has been up to date with it since %s"),
    MISSING_MESSAGES("the drop copy of source %s has yet to resend messages, from %s"),
    ABSENT_SESSION("the drop copy of source %s has not been logged on since %s, which is within its hours"),
    ABSENT_WITH_NO_HOURS(
            "the drop copy of source %s has not been logged on since %s, and may be trading: state its hours in cluster.toml"),
    UNPROVED_ABSENCE(
            "the drop copy of source %s was away, and has not gone on with its sequence, so its fills from %s on may be lost: reconcile its accounts"),
    UNCHECKED_ACROSS_UPGRADE(
            "the drop copy of source %s went on with a sequence from before the upgrade, which can't be checked: reconcile its accounts"),
    SEVERAL_BROKERS(
            "the drop copy of source %s has carried reports for more than one OnBehalfOfCompID (115), whose ExecIDs may collide: state its source_tag, and reconcile its accounts"),
    REJECTED_WITH_NO_ACCOUNT(
            "a rejected report of source %s names no account, so it may be this account's: 'doubts' lists it. Book it, or dismiss this gap"),
    SOURCE_OF_TRADE("source %s"),
    FURTHER_GAPS("more gaps have opened than can be listed: the nodes' logs name them"),
    CHARGES("the charges of %s"),
    SPREADS_OF_ORDER("the spreads of order %s of source %s (%s)"),
    NO_LEG_HAS_THE_KEY(
            "no fill has the order of summary %s: load any missing leg as an execution, and dismiss this. If this venue ties legs by another tag, set the session's spread_tag"),
    LEGS_ARE_MISSING(
            "fewer fills have come than summary %s has legs: load the rest as executions, and dismiss this if it stays"),
    NETS_OF_ORDER("the net amounts of the spreads of order %s of source %s (%s)"),
    NET_IMPLIES_OTHER_CHARGES(
            "NetMoney implies charges of %s, and other reports give %s: send any difference as cash, and dismiss this"),
    MAY_BE_A_LEG(
            "execution %s may have a leg that is booked both from a summary and by itself: bust one, check the session's spreads, and dismiss this"),
    SORT_OF_CHARGE("the %s of %s"),
    CHARGE_IS_OUTDATED(
            "it was not stated again for the corrected trade, %s %s: send any difference as cash, and dismiss this"),
    CHARGED_OTHERWISE("its %s was stated before, and not as %s: send any difference as cash, and dismiss this"),
    CHARGED_IN_OTHER_FORM(
            "its %s, %s, is booked from the spread's other form: send any difference as cash, and dismiss this"),
    CHARGES_OF_ORDER("the charges of order %s of source %s (%s)"),
    PARTLY_BUSTED("a summary stated them for all its legs, and only some of those are busted: see execution %s"),
    CHARGED_IN_NO_CURRENCY("its %s, %s, is in no defined currency"),
    CHARGED_ON_NO_TRADE("its %s, %s, has no trade under that identity"),
    AMENDMENT("%s, a bust or correction (%s)"),
    BOTH_FORMS("its order is booked both from summaries and from the reports of its legs"),
    CORRECTIONS("the corrections of %s"),
    SENT_BY_TWO_COPIES(
            "two copies sent them (one at %s), so an earlier one may stand: check the trade's figures and charges with the venue, and dismiss this"),
    IN_NO_ORDER(
            "they differ, and neither a reference nor a time of their own shows which is the last (see %s): check the trade's figures and charges with the venue, and dismiss this"),
    CHARGES_OF_SUMMARIES("the charges of summaries of source %s (%s)"),
    MAY_BE_CHARGED_TWICE(
            "no fill has the OrderID of a charged summary, so the charges of other fills may be those of its legs: send any difference as cash, and dismiss this"),
    LATER_CHARGES_OF_ORDER("the later charges of order %s of source %s (%s)"),
    CHARGED_ON_ANOTHER_DATE(
            "they may repeat charges that were booked on another date, or before the upgrade: send any difference as cash, and dismiss this"),
    BUSTED("the bust of %s"),
    LEG_BUSTED(
            "the fill may be part of a spread or an order whose total charges are still booked: send any difference as cash, and dismiss this"),
    LEGS("the legs of %s"),
    LEGS_NOT_AMENDED(
            "the summary is busted or corrected, and its legs are not: load their busts or corrections, and dismiss this if it stays"),
    ROW_OF_A_SUMMARY("it has the ExecID of a spread's summary, whose legs are booked under their own"),
    UNDER_OTHER_SOURCE("source %s has the same ExecID and figures"),
    OTHERWISE_PADDED("execution %s has the same ExecID but for leading zeros"),
    OF_CLOSED_SOURCE("%s, whose source is closed"),
    FOUND_SUSPENSE_FULL("%s, which found suspense full"),
    OF_DATE_NOT_KEPT("%s, whose trade date is too old or has no room"),
    BEFORE_MANY_SPLITS("%s, which is from before too many splits"),
    SKIPPED("an operator had its batch skipped"),
    SKIPPED_INPUT("the input at position %s"),
    RENUMBERED_SESSION(
            "the drop copy of source %s began a new sequence with no Logout, so its fills from %s on may be lost"),
    SKIPPED_ACROSS_UPGRADE(
            "the drop copy of source %s resent no report from before the upgrade, so its fills from %s on may be lost"),
    NEW_FROM_BEFORE_UPGRADE(
            "it is from before the upgrade, when it may have been rejected and booked by hand: reconcile the account, and dismiss this"),
    STATED_TERMS("unless its definition agrees with the report: %s"),

    // Openings and statements.
    TERMS_MAY_HAVE_SPLIT("it is from before an opening or a statement, so check the option's terms, then confirm it"),
    LOAD_AGAIN("if it was interrupted, run it again"),
    OPENING_NOT_ENDED(
            "when all its cash and positions are in, end its opening with load --complete, with complete: true by HTTP, or with LoadNotice.endOfOpening in Java"),
    ROW_NOT_BOOKED(
            "it was not booked, most lately for %s: load a refused row again, or reconcile the account with its cash"),
    RECONCILE_AGAIN("if reconcile was interrupted, run it again"),
    MAY_BE_IN_STATEMENT("%s, and the account's statement may allow for that: reconcile it, and dismiss this"),
    OPENED_WITH_DEBIT("it opened with a debit; if it holds nothing, reconcile it or dismiss this"),
    AMENDED_WITH_NO_TIME(
            "a bust or correction with no time came after the cut-off, and the statement may or may not allow for it: reconcile a later one"),
    REBOOKED_IN_STATEMENT(
            "its statement had a trade that was dismissed, and may or may not allow for a bust or correction: reconcile a later one"),
    PRICE_IGNORED_SPLIT(
            "a price did not move with a split that had no time, so the opening may have had that split: reconcile it"),
    DATED_AHEAD("a trade or cash movement is dated ahead of the clock, so its true time is not known"),

    // Prices.
    /** The second argument, a time in nanoseconds, is not shown. */
    WITH_FILL_TIME("%s"),
    FILL_AND_MARK("at %s with the mark at %s"),
    AT_STAKE("%s USD at stake: %s"),
    MOVE("from %s to %s"),
    ABOVE_CEILING("%s is more than the option could ever pay"),
    CARRIED_PRICE("the position in %s that is stated at %s"),
    DISPUTED_MARK("a copy of the feed has another price than %s for %s, and the next tick will tell which is right"),
    NOT_IN_IMAGE("it did until its latest image, unless its latest tick was refused or only a late copy has it"),
    PRICED_AT("it is from %s"),
    QUOTED_AT("its mark goes with the underlying at %s: price it, supply its vector, or confirm it"),
    NEEDS_MODEL_INPUT("it needs a mark above zero, a volatility that gives its mark, or a vector"),

    // Expiry.
    EXPIRED_ON("it expired on %s"),
    UNDERLYING_SETTLED("its underlying has been settled"),
    EXPIRED_AT("it expired at %s"),
    EXPIRED_AT_USUAL_TIME("as a US option it expired at %s: if it trades for longer, state its expires_at"),
    NO_TIME_OF_EXPIRY("it expires on %s and may already have done so: state its expires_at"),

    // Corporate actions and terms.
    AFTER_SPLIT("a split of %s for %s"),
    AFTER_UNEVEN_SPLIT("a split that was not whole"),
    DEFINED_AFTER_SPLIT(
            "the option was defined after it, so an earlier quantity is not converted: reconcile the account"),
    MERGED_AT_OTHER_PRICE(
            "%s was merged share for share at another price: if a ratio is missing, reconcile the holders; then confirm it"),
    AFTER_DIVIDEND("a dividend of %s"),
    AFTER_UNTYPED_DIVIDEND("a dividend that may be special: send it again with its type"),
    STORED_BEFORE_VERSION_7("it was kept under rules from before version 7: book a statement as of %s or later"),
    UNPAID_AT_JOIN(
            "a dividend from before it was joined with another name may be missing: reconcile its holders as of %s or later, then confirm it"),
    ACTION_BEFORE_UPGRADE("an earlier version may have missed an action of its stock"),
    ADJUSTED_AFTER_STATEMENT(
            "its adjustment came after a statement or an opening in the new terms: reconcile its holders, then confirm it"),
    FUTURE_DEFINED_AFTER_SPLIT(
            "the future was defined after it, so an earlier trade is not converted: reconcile the account"),
    AFTER_MERGER("a merger into %s"),
    OLD_SYMBOL("its symbol has the strike from before a split"),
    CONTRADICTS_SYMBOL("its right, strike or expiry is not that of its symbol: correct its terms"),
    NEEDS_SETTLES("its underlying is an index, so state settles for it: am or pm"),
    SYMBOL_TAKEN("%s has its new symbol, and must be adjusted or renamed first"),
    ADJUSTMENT_OVERTAKEN("its adjustment and a split came in the wrong order"),
    ADJUSTED_AS("an adjustment was sent for %s, which was no longer its name by then: send it under the new name"),
    TRADED_AS("%s was by then another contract's symbol: reconcile the account, and dismiss this"),
    TRADED_BY_OLD_TERMS(
            "a trade that came as %s, or by those terms, was of another contract: correct any such trade, and dismiss this"),
    QUOTED_AS("its mark came under %s, which was by then another contract's symbol: price it, then confirm it"),
    QUOTE_WENT_ASTRAY("a price under %s reached the contract that had that symbol before: price it, then confirm it"),
    QUOTED_AT_RENAMING("its mark may be that of another owner of the name %s: its next price ends this, or confirm it"),
    DELIVERED_ON_OLD_TERMS("it was exercised or assigned on its old terms: reconcile the account, and dismiss this"),
    DELIVERED_ON_LOST_CONTRACTS(
            "it may no longer have held what was exercised or assigned: reconcile the account, and dismiss this"),
    TRADED_BEFORE_ITS_TERMS(
            "it was traded or delivered between its action and its adjustment's time: reconcile the account, and dismiss this"),
    DELIVERED_AFTER_ITS_DAY(
            "its exercise or assignment is dated after a split that it did not live to: reconcile the account, and dismiss this"),
    TRADE_AT("a trade in %s at %s"),
    SETTLED_UNADJUSTED("it was settled first, so reconcile the account, and then confirm the option"),
    TRADED_BEFORE_MERGER("the trade missed a split or dividend of %s: reconcile the account, and dismiss this"),
    UNBOOKED_ACTION("the %s of %s: get it booked, or put the accounts right and confirm the instrument"),
    AND_EARLIER_ACTIONS("%s; an earlier action is in dispute too"),
    SETTLED_BEFORE_SPLIT(
            "it was settled before its split came, perhaps at the new shares' price: reconcile those who held it, then confirm it"),
    TERMS_BEFORE_SPLIT(
            "its terms were loaded after the split's time, and may be converted twice: check them, then confirm it"),
    TERMS_BEFORE_ACTION("its terms were changed shortly before the action of %s, and may be the new ones already"),
    SPLIT_ACROSS_UPGRADE(
            "its new terms, or an exercise on them, may have come before the upgrade: check both, then confirm it"),
    DECIDED_BEFORE_ACTION(
            "an action took effect here before an earlier input arrived: reconcile those who held it, then confirm it"),
    OVERRIDE_IN_OLD_SHARES("its override may be a price of the old shares: send it in the new ones, then confirm it"),
    OVERRIDDEN_BEFORE_UPGRADE(
            "its override of %s may already allow for a dividend from before the upgrade: state it again, as of a later time"),
    LOST_ACTION("this shard lost its split or adjustment of %s in a recovery: load the actions again"),
    STATEMENT_AFTER_RECOVERY("a recovery may have lost trades or cash: book a statement with cash as of %s or later"),
    TERMS_AFTER_RECOVERY(
            "a recovery may have lost a change of terms: load the account with its method, house_multiplier and any schedule, stated at %s or later"),
    EXCEPTED_FROM_RECOVERY(
            "a recovery ended while shards differed in it or its options: put its terms, actions and holders right, then confirm it"),
    SPLIT_AGAIN_AFTER_RECOVERY(
            "this shard has two like splits, and shard 1 may have lost the first: once both have taken effect, put its terms and holders right, then confirm it"),
    EXPIRED_AT_SPLIT(
            "a split passed over it, as its expiry date had passed: correct its terms and reconcile its holders, then confirm it"),
    FACTOR_AFTER_COUPON(
            "its new factor changes a coupon that a statement covers: reconcile the holders, and confirm it"),
    BEFORE_SPLIT_AND_STATEMENT(
            "it is from before a split and a statement: reconcile those who held it, then confirm it"),
    BEFORE_JOINING(
            "it is from before two stocks were joined: if they were two companies, reconcile the holders; then confirm it"),
    MERGED_IN_DOUBT("%s was in doubt when it was merged"),
    ACTION_BEFORE_HANDOVER(
            "a split, dividend or override may have reached the former owner of the name %s: put both stocks right, then confirm each"),
    ACTION_UNDER_OTHER_NAME("a split or dividend that came under its stock's other name, %s"),
    JOINED_IN_DOUBT("it has been joined with another name that was in doubt: %s"),
    JOINED_AFTER_ACTION("shares that were held as %s may lack a split or dividend that came under its other name"),
    HELD_AFTER_MERGER("a quantity of %s from after its merger may be in either stock's shares"),
    OPENED_UNDER_TWO_NAMES(
            "two equal rows name stocks that have since been joined, and one was booked: reconcile the account, and dismiss this"),
    MERGED_INTO_NEW_NAME(
            "%s was in a merger whose buyer had only just got its symbol, so the two changes may have crossed: reconcile the holders, then confirm it"),
    AMENDED_IN_OLD_SHARES("a trade in %s was changed after a statement, and a split from between the two came later"),
    MERGED_AFTER_ACTION("%s was merged only after a later split or dividend of its buyer"),
    TRADED_AT_ZERO(
            "a trade with the time 0 was put before a split or a dividend: if it is later, bust it and send it with its time; then dismiss this"),
    UNDATED_AT_A_SPLIT("a fill with no time has the old shares' price: correct it, or dismiss this"),
    LATER_SPLIT_FIRST("a later split or adjustment took effect here first: reconcile its holders, then confirm it"),
    FILLS_IN_OLD_SHARES(
            "fills from %s to %s were converted as if they were in the old shares: reconcile its holders, then confirm it"),
    CURRENCY_UNLIKE_UNDERLYING(
            "its strike is compared with a price in another currency: give it and its underlying the same one. If the wrong one is held, reverse its positions first, and book them again after"),
    SIZE_UNLIKE_FUTURE(
            "it has a stock option's multiplier of 100, unlike its future: reverse its positions, correct that, and book them again. If 100 is right, state a deliverable of 100"),
    NAMED_AS_ANOTHER_PAIR(
            "one of its names is a pair that is not quoted in dollars, so its prices may be inverted: reconcile its balances, and give that name to an index"),
    SECOND_DOLLAR("it is a foreign currency with the dollar's name: sell the balance by a fill at 1"),
    SPAN_SERIES_UNSTATED("its future states a span_series, so state its own"),
    SPAN_LACKS("no file in force has this contract in %s"),
    SPAN_AMBIGUOUS("more than one contract in %s matches it"),
    SPAN_CURRENCY("the file charges it in %s, which is not its currency"),
    SPAN_VALID_THROUGH("%s's file of %s was valid through %s"),
    SPAN_BEFORE_ADJUSTMENT("%s's file of %s may be from before the contract was adjusted"),
    SPAN_BEFORE_ACTION("%s's file of %s may be from before a corporate action on its underlying: load the next one"),
    SPAN_READ_EARLIER(
            "%s's file of %s was loaded under an earlier version, without its contracts' sizes: load it again"),
    SPAN_SIZE(
            "the file's contract has a size of %s at a price of %s: state its multiplier and a recent price in those units"),
    SPAN_SERIES_UNADJUSTED(
            "it has been adjusted, and %s is its old series: state the new one, or if that is the same, load none and then it"),
    BEARS_ON_CLASS("%s: it bears on its whole class"),
    TERM_OF_CLASS("a term of %1$s bears on its whole class: correct or confirm %1$s"),
    RECONCILE_CASH("reconcile its cash, and dismiss this");

    private final String template;

    Wording(String template) {
        this.template = template;
    }

    String template() {
        return template;
    }
}
