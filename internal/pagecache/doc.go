// Package pagecache makes the kernel forget what it has cached of a file, read past that, or move it to and from the disk in small steps.
//
// When Linux fails to write a page back, it marks the page clean and keeps it. Reads go on
// showing what the disk never got, and later syncs succeed without it. On ext4 even later
// writes to that page are lost. The failure is reported once, perhaps to a process that then dies.
// So a file that may have met one must leave the cache before it is believed, or written again.
package pagecache
