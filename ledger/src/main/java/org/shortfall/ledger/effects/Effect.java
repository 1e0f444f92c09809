package org.shortfall.ledger.effects;

/** Anything that an input does to a worker's book, other than a plain trade or opening position. */
public sealed interface Effect permits BookEffect, AccountEffect, Judgement, HoldingClaims, Removal {}
