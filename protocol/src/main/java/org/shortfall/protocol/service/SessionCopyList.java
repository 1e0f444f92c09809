package org.shortfall.protocol.service;

import java.util.List;
import org.shortfall.model.SessionCopy;

/** A drop copy's connections that no later one has taken up, oldest first. */
public record SessionCopyList(List<SessionCopy> copies) {}
