package bastion

// Freeze stops the client's goroutines and timers from taking any step until thaw is called.
func (c *Client) Freeze() (thaw func()) {
	c.mu.Lock()
	return c.mu.Unlock
}

// LocksWithContexts returns for how many locks the client still keeps contexts.
func (c *Client) LocksWithContexts() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.contexts.byLock)
}
