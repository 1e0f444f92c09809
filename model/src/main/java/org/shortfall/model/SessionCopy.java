package org.shortfall.model;

/**
 * What a shard knows of a drop copy's connection whose sequence a Logon may take up.
 *
 * @param isOpen it may have sent reports that nothing has accounted for
 * @param writtenOffBefore an operator has dealt with whatever is missing before this number
 */
public record SessionCopy(SessionProgress latest, boolean isOpen, int writtenOffBefore) {}
