package org.shortfall.model;

/**
 * Something that a shard's journal records. Each takes one position, and each is safe to send again. Every kind has a
 * stored name in {@link InputKind}.
 */
public sealed interface Input {
    /** Goes to the shard that holds its account. */
    sealed interface ForAccount extends Input
            permits Account,
                    AccountChange,
                    Booking,
                    CashMovement,
                    Delivery,
                    CutOff,
                    LoadNotice,
                    StatementAdjustment,
                    Dismissal,
                    UnbookedReport,
                    UnbookedAmendment,
                    ReportDetails,
                    CorrectionSent,
                    FillTrace,
                    ExecutionAlias,
                    StatedTerms,
                    UnknownTime,
                    OpeningPosition,
                    OrderFill,
                    Report {
        String account();
    }

    /** Goes to every shard, and has succeeded once all have it. */
    sealed interface ForEveryShard extends Input
            permits ActionDate,
                    Alias,
                    CloseSource,
                    DisputedAction,
                    TermsDoubt,
                    Dividend,
                    Expiry,
                    Instrument,
                    InstrumentChange,
                    IssueToken,
                    OptionAdjustment,
                    PriceConfirmation,
                    PriceOverride,
                    PriceRelease,
                    RevokeToken,
                    Scenarios,
                    Schedule,
                    SessionDeclarations,
                    SessionProgress,
                    SessionReport,
                    SettledRange,
                    SpanPart,
                    Split,
                    TermsDismissal,
                    SourceGap,
                    StrayAmendment,
                    GapDismissal,
                    SupersededDefinition,
                    SymbolChange,
                    Tick {}
}
