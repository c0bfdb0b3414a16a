package pgwire

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/clientsession"
	"quorate/internal/postgres/settings"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

// The channels of a session are an internal setting, so LISTEN and UNLISTEN follow its transactions. The subscription
// gains a channel before the commit, so that the transaction's own notifications arrive, and loses one after it.

// maxCatchUpTime bounds how long the end of a request waits for the notifications that precede it.
const maxCatchUpTime = 2 * time.Second

// subscription is the part of a connection that LISTEN uses.
type subscription struct {
	// listener is nil before the first LISTEN.
	listener service.Listener
	// channels has those of listener, in the format of settings.ListenedChannels.
	channels string
	// mutex guards isWaiting, which permits an interruption of the read.
	mutex     sync.Mutex
	isWaiting bool
}

func splitChannels(joined string) []string {
	return strings.FieldsFunc(joined, func(character rune) bool { return character == 0 })
}

func (c *connection) setInternalSetting(name, value string) error {
	return c.session.ChangeSetting(query.SettingChange{Name: name, Value: value})
}

func (c *connection) executeListen(channel string) error {
	if c.server.options.Notifications == nil {
		return query.NewSQLError(sqlstate.FeatureNotSupported, "LISTEN is not supported by this server")
	}
	if err := c.authorizeUser(false); err != nil {
		return err
	}
	channel, channels := types.TruncateName(channel, types.MaxNameBytes), c.settings.Current.ListenedChannels
	if slices.Contains(splitChannels(channels), channel) {
		return nil
	}
	if err := c.setInternalSetting(settings.ListenedChannels, channels+channel+"\x00"); err != nil || c.session.Status() != clientsession.StatusIdle {
		return err
	}
	return c.subscribeToChannels()
}

// executeUnlisten takes "" for all channels.
func (c *connection) executeUnlisten(channel string) error {
	if c.settings.Current.ListenedChannels == "" {
		return nil
	}
	var remaining strings.Builder
	for _, kept := range splitChannels(c.settings.Current.ListenedChannels) {
		if channel != "" && kept != types.TruncateName(channel, types.MaxNameBytes) {
			remaining.WriteString(kept + "\x00")
		}
	}
	return c.setInternalSetting(settings.ListenedChannels, remaining.String())
}

// subscribeToChannels precedes a commit.
func (c *connection) subscribeToChannels() error {
	s, current := &c.subscription, c.settings.Current
	if current.ListenedChannels == s.channels {
		return nil
	}
	subscribed := splitChannels(s.channels)
	added := slices.DeleteFunc(splitChannels(current.ListenedChannels), func(channel string) bool { return slices.Contains(subscribed, channel) })
	if len(added) == 0 {
		return nil
	}
	if s.listener == nil {
		s.listener = c.server.options.Notifications.NewListener(current.GetStatementSettings().Database, c.wakeListener)
	}
	defer c.startStatementTimer()()
	if err := s.listener.AddChannels(c.ctx, added); err != nil {
		return err
	}
	s.channels += strings.Join(added, "\x00") + "\x00"
	return nil
}

// keepChannels takes the channels of the last commit.
func (s *subscription) keepChannels(channels string) {
	if s.listener != nil && s.channels != channels {
		s.channels = channels
		s.listener.KeepChannels(splitChannels(channels))
	}
}

func (s *subscription) setWaiting(isWaiting bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isWaiting = isWaiting
}

// wakeListener may be called from any goroutine.
func (c *connection) wakeListener() {
	c.subscription.mutex.Lock()
	defer c.subscription.mutex.Unlock()
	if c.subscription.isWaiting {
		c.interruptWait()
	}
}

// appendNotifications returns a fatal error.
func (c *connection) appendNotifications() error {
	listener := c.subscription.listener
	if listener == nil || !listener.HasResult() {
		return nil
	}
	notifications, failure := listener.Take()
	if err := c.authorizeUser(false); err != nil {
		return convertToFatal(err)
	}
	for _, received := range notifications {
		c.output.appendMessage(&pgproto3.NotificationResponse{PID: received.ProcessID, Channel: received.Channel, Payload: received.Payload})
		_ = c.output.flushIfFull()
	}
	if failure != nil {
		return convertToFatal(failure)
	}
	return nil
}

// deliverEarlierNotifications ends a request outside a transaction. As in PostgreSQL, its answer follows the
// notifications that have committed so far, including its own.
func (c *connection) deliverEarlierNotifications() error {
	if c.subscription.keepChannels(c.settings.Current.ListenedChannels); c.subscription.channels != "" {
		ctx, cancel := context.WithTimeout(c.ctx, maxCatchUpTime)
		defer cancel()
		_ = c.subscription.listener.CatchUp(ctx) // They then arrive later.
	}
	return c.appendNotifications()
}

// waitWithNotifications delivers notifications to an idle client until its next message starts.
func (c *connection) waitWithNotifications() error {
	s, start := &c.subscription, time.Now()
	for c.output.err == nil {
		timeout := c.getIdleTimeout()
		if timeout > 0 {
			timeout = max(1, timeout-time.Since(start))
		}
		c.setReadTimeout(timeout)
		c.hasReadDeadline = true
		if !c.mayBeginRequest() || c.hasLostLocks.Load() {
			return os.ErrDeadlineExceeded
		}
		err := os.ErrDeadlineExceeded
		if s.setWaiting(true); !s.listener.HasResult() {
			_, err = c.reader.PeekType()
		}
		if s.setWaiting(false); !errors.Is(err, os.ErrDeadlineExceeded) || !s.listener.HasResult() {
			return err
		}
		c.output.acquireBuffer()
		err = c.appendNotifications()
		_ = c.output.flushWithTimeout(writeTimeout)
		if c.output.releaseBuffer(); err != nil {
			return err
		}
	}
	return c.output.err
}
