package bastion

// Freeze stops the client's goroutines and timers from taking any step until thaw is called.
func (c *Client) Freeze() (thaw func()) {
	c.driver.mu.Lock()
	return c.driver.mu.Unlock
}

// LocksWithContexts returns for how many locks the client still keeps contexts.
func (c *Client) LocksWithContexts() int {
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	return len(c.driver.contexts.byLock)
}
