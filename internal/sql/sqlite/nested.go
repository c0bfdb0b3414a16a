package sqlite

// RunNested calls run, which may use other statements although one is running and has called a function.
func (c *Conn) RunNested(run func() error) error {
	arenaUsed, isInsideCall := c.arenaUsed, c.revocation.isInsideCall
	c.revocation.suspend()
	err := run()
	if !c.IsBroken() { // A trap has ended the suspension.
		c.arenaUsed, c.revocation.isInsideCall = arenaUsed, isInsideCall
		c.revocation.resume()
	}
	return err
}
